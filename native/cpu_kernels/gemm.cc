// The blocked contraction of gemm.h, after Goto and van de Geijn: a block of the right operand is packed to stay in the
// second-level cache, and a few rows of the left operand at a time are multiplied with all of it.
#include "gemm.h"

#include <new>

#include "lanewise.h"
#include "packing.h"
#include "simd.h"
#include "spare_thread.h"
#include "thin.h"
#include "tile.h"
#include "transpose.h"

namespace meshcut {
namespace {

constexpr int64_t kRowBlock = kHasAmx ? kTileRows : 48;
constexpr int64_t kRightBytes = 1 << 20, kLeftBytes = 208 << 10, kStateBytes = 112 << 10;
static_assert(kRightBytes + kLeftBytes + kStateBytes == kThreadBytes);
constexpr int64_t kMostLeftPlaces = 32;

// The words from one packed row of the left operand to the next. The extra line keeps them in different cache sets.
template <class Stored>
constexpr int64_t kLeftPitch = words_in<Stored>(kDepthBlock) + kLineBytes / sizeof(Wide<Stored>);

// Returns how many packed blocks of the left operand fit in some memory.
template <class Stored>
constexpr int64_t left_places_in(int64_t bytes) {
  return smaller(kMostLeftPlaces, bytes / (kRowBlock * kLeftPitch<Stored> * sizeof(Wide<Stored>)));
}

constexpr int64_t length_of(const Nest& nest) { return nest.end - nest.begin; }
constexpr bool has_one_run(const Contraction& contraction) { return length_of(contraction.depth) <= kDepthBlock; }

// One block of the depth, for part of the result. Its tasks are tiles of that part, by batch, column and row.
struct Pass {
  int64_t first_item, items, first_column, column_blocks, first_row, rows;
  int64_t k, row_block;

  int64_t row_blocks() const { return blocks_in(rows, row_block); }
  int64_t tasks() const { return items * column_blocks * row_blocks(); }
};

// One thread's state for running tasks. It keeps its block of the right operand packed from one task to the next.
template <class Stored, class Out>
class Gemm {
  using T = Wide<Stored>;
  static constexpr bool kNarrowOut = !std::is_same_v<Out, T>;
  static constexpr int64_t kWidth = kTileColumns<T>;

 public:
  Gemm(const Contraction& contraction, const Pass& pass, int64_t column_block, char* left, char* right, char* sums)
      : contraction_(contraction),
        pass_(pass),
        right_(reinterpret_cast<T*>(right)),
        left_(reinterpret_cast<T*>(left)),
        sums_(reinterpret_cast<T*>(sums)),
        column_block_(column_block),
        left_places_(left_places_in<Stored>(right - left)) {}

  void run(int64_t task, int64_t likely_next) {
    const MatrixRegisters registers;
    const int64_t row_blocks = pass_.row_blocks(), right_block = task / row_blocks;
    const Corner corner{pass_.first_item + right_block / pass_.column_blocks,
                        pass_.first_column + right_block % pass_.column_blocks * column_block_, pass_.k};
    const bool packs_right = corner != corner_ || !keeps_right_;
    if (packs_right) {
      aim_at(corner);
      keeps_right_ = row_blocks > 1;
    }
    const bool is_followed = likely_next >= 0 && likely_next / row_blocks == right_block;
    const auto [row, rows] = rows_of(task);
    const auto [next_row, next_rows] = rows_of(is_followed ? likely_next : task);
    lhs_rows_.fill(contraction_.rows, &Axis::lhs, row, rows);
    next_lhs_rows_.fill(contraction_.rows, &Axis::lhs, next_row, is_followed ? next_rows : 0);
    aim_at_rows(row, rows);
    next_row_ = next_row;
    prepare_left(row);
    packs_right ? pack_and_multiply_block() : multiply_block();
  }

 private:
  // The position at which a block begins. For the left operand, `column` is its first row.
  struct Corner {
    int64_t item = -1, column = -1, k = -1;
    bool operator==(const Corner&) const = default;
  };

  std::pair<int64_t, int64_t> rows_of(int64_t task) const {
    const int64_t before = task % pass_.row_blocks() * pass_.row_block;
    return {pass_.first_row + before, smaller(pass_.row_block, pass_.rows - before)};
  }

  void aim_at(Corner corner) {
    const Nest &batch = contraction_.batch, &depth = contraction_.depth;
    lhs_ = static_cast<const Stored*>(contraction_.lhs) + Offsets::offset_of(batch, &Axis::lhs, corner.item);
    rhs_ = static_cast<const Stored*>(contraction_.rhs) + Offsets::offset_of(batch, &Axis::rhs, corner.item);
    out_ = static_cast<Out*>(contraction_.out) + Offsets::offset_of(batch, &Axis::out, corner.item);
    if (corner.column != corner_.column) {
      const int64_t columns = smaller(column_block_, contraction_.columns.end - corner.column);
      rhs_columns_.fill(contraction_.columns, &Axis::rhs, corner.column, columns);
      aim_at_columns(corner.column, columns);
    }
    if (corner.k != corner_.k) {
      const int64_t steps = smaller(kDepthBlock, depth.end - corner.k);
      lhs_depth_.fill(depth, &Axis::lhs, corner.k, steps);
      rhs_depth_.fill(depth, &Axis::rhs, corner.k, steps);
      lhs_steps_ = lhs_depth_.stretch<T>(0, steps);
      rhs_steps_ = rhs_depth_.stretch<T>(0, steps);
      words_ = words_in<Stored>(steps);
      lhs_has_words_ = !kHasAmx && sizeof(Stored) * steps == sizeof(T) * words_ && lhs_depth_.is_dense(0, steps);
    }
    corner_ = corner;
  }

  void aim_at_columns(int64_t first, int64_t count) {
    if constexpr (kNarrowOut) {
      const Axis padded{.size = column_block_, .lhs = 0, .rhs = 0, .out = 1};
      out_columns_.fill(Nest{&padded, 1, 0, padded.size}, &Axis::out, 0, padded.size);
      narrow_columns_.fill(contraction_.columns, &Axis::out, first, count);
    } else {
      out_columns_.fill(contraction_.columns, &Axis::out, first, count);
    }
    dense_columns_ = (kNarrowOut ? narrow_columns_ : out_columns_).template stretch<T>(0, count).dense;
  }

  void aim_at_rows(int64_t first, int64_t count) {
    out_rows_.fill(contraction_.rows, &Axis::out, first, count);
    for (int64_t i = 0; i < count; ++i) {
      if constexpr (kNarrowOut) {
        targets_[i] = sums_ + (has_one_run(contraction_) ? 0 : first - pass_.first_row + i) * column_block_;
        narrow_targets_[i] = out_ + out_rows_.at[i];
      } else {
        targets_[i] = out_ + out_rows_.at[i];
      }
    }
  }

  // Returns which of the places for blocks of the left operand takes these rows, and whether it holds them already.
  std::pair<int64_t, bool> place_of_left(int64_t row) const {
    const bool has_room = pass_.column_blocks > 1 && pass_.row_blocks() <= left_places_;
    const int64_t place = has_room ? (row - pass_.first_row) / kRowBlock : 0;
    return {place, packed_left_[place] == Corner{corner_.item, row, corner_.k}};
  }

  // Packs rows of the left operand, unless they lie in memory as words and can be read in place.
  void prepare_left(int64_t row) {
    const OffsetSpan rows = lhs_rows_.stretch<T>(0, lhs_rows_.count);
    const auto [place, is_packed] = place_of_left(row);
    T* const left = left_ + place * kRowBlock * kLeftPitch<Stored>;
    if (!lhs_has_words_ && !is_packed) {
      pack_left(lhs_, rows, lhs_steps_, left, kLeftPitch<Stored>);
      packed_left_[place] = {corner_.item, row, corner_.k};
    }
    for (int64_t i = 0; i < rows.count; ++i) {
      const Stored* in_place = lhs_ + rows.at[i] + lhs_steps_.at[0];
      starts_[i] = lhs_has_words_ ? reinterpret_cast<const T*>(in_place) : left + i * kLeftPitch<Stored>;
      if constexpr (kRightBias<Stored> != 0) excess_[i] = excess_of<Stored>(starts_[i], words_);
    }
  }

  void prefetch_next_rows(int64_t tiles) {
    const auto [place, is_packed] = place_of_left(next_row_);
    if (is_packed && next_lhs_rows_.count) {
      constexpr int64_t words = kRowBlock * kLeftPitch<Stored>;
      return prefetcher_.spread(left_ + place * words, words * sizeof(T), tiles);
    }
    prefetcher_.spread(lhs_, next_lhs_rows_.stretch<T>(0, next_lhs_rows_.count), lhs_steps_, tiles);
  }

  void multiply_block() {
    const int64_t rows = lhs_rows_.count, columns = rhs_columns_.count;
    prefetch_next_rows(blocks_in(rows, kTileRows) * blocks_in(columns, kWidth));
    for (int64_t column = 0; column < columns; column += kWidth) {
      for (int64_t row = 0; row < rows; row += kTileRows) multiply_at(row, column);
    }
  }

  // Multiplies with each panel of the right operand while it fetches and packs the next. Where the columns are
  // adjacent, each tile does so for a part of the depth, because a whole panel with a large stride would evict itself.
  void pack_and_multiply_block() {
    const int64_t rows = lhs_rows_.count, columns = rhs_columns_.count, tiles = blocks_in(rows, kTileRows);
    const int64_t steps = rhs_steps_.count,
                  part = blocks_in(steps, tiles * kLanes<T> * kTerms<Stored>) * kLanes<T> * kTerms<Stored>;
    pack_right(rhs_, rhs_steps_, rhs_columns_.stretch<T>(0, kWidth), panel_at(0), kWidth);
    for (int64_t column = 0; column < columns; column += kWidth) {
      const OffsetSpan next = rhs_columns_.stretch<T>(column + kWidth, kWidth);
      const bool in_parts = next.dense > 0;
      if (next.count <= 0) prefetch_next_rows(tiles);
      if (next.count > 0 && !in_parts) prefetcher_.spread(rhs_, rhs_steps_, next, tiles);
      for (int64_t row = 0, k = 0; row < rows; row += kTileRows, k += part) {
        const OffsetSpan depth{rhs_steps_.at + smaller(k, steps), smaller(part, steps - k), 0};
        if (in_parts) prefetcher_.spread(rhs_, depth, next, 1);
        multiply_at(row, column);
        if (in_parts) pack_right(rhs_, depth, next, panel_at(column + kWidth) + k / kTerms<Stored> * kWidth, kWidth);
      }
      if (next.count > 0 && !in_parts) pack_right(rhs_, rhs_steps_, next, panel_at(column + kWidth), kWidth);
    }
  }

  // A panel that no later rows will read is overwritten by the next but one, which keeps it in the cache.
  T* panel_at(int64_t column) const { return right_ + (keeps_right_ ? column : column % (2 * kWidth)) * words_; }

  void multiply_at(int64_t row, int64_t column) {
    const int64_t rows = smaller(kTileRows, lhs_rows_.count - row),
                  columns = smaller(kWidth, rhs_columns_.count - column);
    const bool rounds = kNarrowOut && pass_.k + kDepthBlock >= contraction_.depth.end;
    const Tile<Stored> tile{
        .left = starts_ + row,
        .right = panel_at(column),
        .steps = words_,
        .excess = excess_ + row,
        .out = targets_ + row,
        .columns = out_columns_.at + column,
        .add = contraction_.accumulate || pass_.k > contraction_.depth.begin,
        .rounded = rounds ? narrow_targets_ + row : nullptr,
        .rounded_columns = narrow_columns_.at + column,
        .prefetcher = prefetcher_.take(kHasAmx ? 2 * words_ : words_ / 4 * 2),
    };
    column + columns <= dense_columns_ ? multiply_tile_of(rows, columns, tile)
                                       : multiply_ragged_tile(rows, columns, tile);
  }

  const Contraction& contraction_;
  const Pass& pass_;
  T *const right_, *const left_, *const sums_;
  const int64_t column_block_, left_places_;

  Corner corner_, packed_left_[kMostLeftPlaces];
  bool keeps_right_ = false;
  const Stored *lhs_, *rhs_;
  Out* out_;
  Offsets lhs_rows_, next_lhs_rows_, lhs_depth_, rhs_depth_, rhs_columns_, out_rows_, out_columns_, narrow_columns_;
  OffsetSpan lhs_steps_, rhs_steps_;
  Prefetcher prefetcher_;
  const T* starts_[2 * kRowBlock];
  T* targets_[2 * kRowBlock];
  Stored* narrow_targets_[2 * kRowBlock];
  T excess_[2 * kRowBlock];
  int64_t dense_columns_, words_, next_row_;
  bool lhs_has_words_;
};

// Returns the width of a block of columns: what fits in half of the cache, evened out over the blocks.
template <class Stored, class T = Wide<Stored>>
int64_t choose_column_block(const Contraction& contraction, int64_t cache_bytes) {
  const int64_t words = words_in<Stored>(smaller(kDepthBlock, length_of(contraction.depth)));
  const int64_t fit = smaller(kRightBytes, cache_bytes / 2) / sizeof(T) / words;
  const int64_t most = smaller(fit, Offsets::kCapacity) / kTileColumns<T>;
  const int64_t panels = blocks_in(length_of(contraction.columns), kTileColumns<T>);
  return blocks_in(panels, blocks_in(panels, most)) * kTileColumns<T>;
}

// Returns how many rows to take past all the columns. If they stay packed meanwhile, the left operand is packed once,
// and the right one once for each band. With a single band, the left one may be packed for each block of columns.
template <class Stored>
int64_t choose_band(const Contraction& contraction, int64_t column_blocks, int64_t left_places) {
  const int64_t rows = length_of(contraction.rows), bands = blocks_in(rows, left_places * kRowBlock);
  const bool is_read_in_place = !kHasAmx && sizeof(Stored) * kTerms<Stored> == sizeof(Wide<Stored>) &&
                                contraction.depth.rank == 1 && contraction.depth.axes->lhs == 1;
  const bool packs_less = (bands - 1) * length_of(contraction.columns) < (column_blocks - 1) * rows;
  return packs_less && !is_read_in_place ? blocks_in(rows, bands * kRowBlock) * kRowBlock : rows;
}

template <class Stored, class Out>
void multiply_in_passes(const Contraction& contraction, const Workspace& workspace) {
  using Thread = Gemm<Stored, Out>;
  const Nest &batch = contraction.batch, &rows = contraction.rows, &columns = contraction.columns,
             &depth = contraction.depth;
  const int64_t column_block = choose_column_block<Stored>(contraction, workspace.cache_bytes);
  static_assert(sizeof(Thread) <= kStateBytes && std::is_trivially_destructible_v<Thread>);
  const bool needs_sums = !std::is_same_v<Out, Wide<Stored>> && !has_one_run(contraction);
  const int64_t right_bytes =
      column_block * words_in<Stored>(smaller(kDepthBlock, length_of(depth))) * sizeof(Wide<Stored>);
  Pass pass;
  // Packed rows get what the right operand leaves of a thread's memory, and the caller's also get unused sums.
  const int64_t left_bytes = kLeftBytes + kRightBytes - right_bytes, unused_bytes = needs_sums ? 0 : kSumsBytes;
  const auto set_up = [&](char* own, int64_t bytes_before) {
    return new (own + kRightBytes + kLeftBytes)
        Thread(contraction, pass, column_block, own - bytes_before, own + left_bytes, workspace.memory);
  };
  Thread* caller = set_up(workspace.memory + kSumsBytes, unused_bytes);
  Thread* spare = set_up(workspace.memory + kSumsBytes + kThreadBytes, 0);
  // Two blocks of rows are taken as one, so that the whole matmul hides the fetching of the right operand.
  const bool has_few_rows = length_of(rows) <= 2 * kRowBlock && left_places_in<Stored>(kLeftBytes) >= 2;
  const int64_t row_block = has_few_rows ? 2 * kRowBlock : kRowBlock;
  const auto run = [](void* thread, int64_t task, int64_t next) { static_cast<Thread*>(thread)->run(task, next); };
  const auto sum_up = [&](int64_t item, int64_t items, int64_t column, int64_t column_blocks, int64_t band) {
    for (int64_t row = rows.begin; row < rows.end; row += band) {
      pass = {item, items, column, column_blocks, row, smaller(band, rows.end - row), depth.begin, row_block};
      for (; pass.k < depth.end; pass.k += kDepthBlock) {
        const int64_t block = smaller(row_block, pass.rows) * smaller(column_block, length_of(columns));
        run_tasks({pass.tasks(), block * smaller(kDepthBlock, depth.end - pass.k), run, caller, spare});
      }
    }
  };
  if (needs_sums) {  // A 16-bit result is summed in f32, a band of rows at a time, and rounded once.
    for (int64_t item = batch.begin; item < batch.end; ++item) {
      for (int64_t column = columns.begin; column < columns.end; column += column_block) {
        sum_up(item, 1, column, 1, kSumsBytes / sizeof(Wide<Stored>) / column_block);
      }
    }
  } else {
    const int64_t column_blocks = blocks_in(length_of(columns), column_block);
    const int64_t band =
        choose_band<Stored>(contraction, column_blocks, left_places_in<Stored>(left_bytes + unused_bytes));
    sum_up(batch.begin, length_of(batch), columns.begin, column_blocks, band);
  }
}

template <class Stored, class Out>
void multiply_into(const Contraction& contraction, const Workspace& workspace) {
  const bool left_has_columns = contraction.columns.axes[0].lhs != 0;
  if (left_has_columns) return Lanewise<Stored, Out>(contraction).run();
  if constexpr (std::is_same_v<Wide<Stored>, float>) {
    if (Thin<Stored, Out>::suits(contraction)) return Thin<Stored, Out>(contraction, workspace).run();
  }
  multiply_in_passes<Stored, Out>(contraction, workspace);
}

template <class Stored>
void multiply(const Contraction& contraction, const Workspace& workspace) {
  if constexpr (std::is_class_v<Stored>) {
    if (contraction.out_type == contraction.operand_type) return multiply_into<Stored, Stored>(contraction, workspace);
  }
  multiply_into<Stored, Wide<Stored>>(contraction, workspace);
}

}  // namespace

void MESHCUT_GEMM(const Contraction& contraction, const Workspace& workspace) {
#if defined(MESHCUT_ONLY)
  multiply<MESHCUT_ONLY>(contraction, workspace);
#else
  if (!contraction.depth.rank) {
    if (contraction.operand_type == Element::kInt32) return copy_transposed<uint32_t>(contraction);
    return copy_transposed<uint64_t>(contraction);
  }
  switch (contraction.operand_type) {
    case Element::kF16: return multiply<Float16>(contraction, workspace);
    case Element::kBF16: return multiply<BFloat16>(contraction, workspace);
    case Element::kGroupedBF16: return multiply<GroupedBFloat16>(contraction, workspace);
    case Element::kF32: return multiply<float>(contraction, workspace);
    case Element::kF64: return multiply<double>(contraction, workspace);
    case Element::kInt8: return multiply<int8_t>(contraction, workspace);
    case Element::kInt32: return multiply<uint32_t>(contraction, workspace);
    case Element::kInt64: return multiply<uint64_t>(contraction, workspace);
  }
#endif
}

}  // namespace meshcut
