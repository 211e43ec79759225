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

constexpr int64_t kRowBlock = 48;
constexpr int64_t kRightBytes = 1 << 20, kLeftBytes = 208 << 10, kStateBytes = 112 << 10;
static_assert(kRightBytes + kLeftBytes + kStateBytes == kThreadBytes);

constexpr int64_t length_of(const Nest& nest) { return nest.end - nest.begin; }
constexpr bool has_one_run(const Contraction& contraction) { return length_of(contraction.depth) <= kDepthBlock; }

// One block of the depth, for part of the result. Its tasks are tiles of that part, by batch, column and row.
struct Pass {
  int64_t first_item, items, first_column, column_blocks, first_row, rows;
  int64_t k;

  int64_t row_blocks() const { return blocks_in(rows, kRowBlock); }
  int64_t tasks() const { return items * column_blocks * row_blocks(); }
};

// One thread's state for running tasks. It keeps its block of the right operand packed from one task to the next.
template <class Stored, class Out>
class Gemm {
  using T = Wide<Stored>;
  static constexpr bool kNarrowOut = !std::is_same_v<Out, T>;

 public:
  Gemm(const Contraction& contraction, const Pass& pass, int64_t column_block, char* packing, char* sums)
      : contraction_(contraction),
        pass_(pass),
        right_(reinterpret_cast<T*>(packing)),
        left_(reinterpret_cast<T*>(packing + kRightBytes)),
        sums_(reinterpret_cast<T*>(sums)),
        column_block_(column_block) {}

  void run(int64_t task, int64_t likely_next) {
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
    multiply_block(contraction_.accumulate || pass_.k > contraction_.depth.begin, packs_right);
  }

 private:
  // The position at which a block of the right operand begins.
  struct Corner {
    int64_t item = -1, column = -1, k = -1;
    bool operator==(const Corner&) const = default;
  };

  std::pair<int64_t, int64_t> rows_of(int64_t task) const {
    const int64_t before = task % pass_.row_blocks() * kRowBlock;
    return {pass_.first_row + before, smaller(kRowBlock, pass_.rows - before)};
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
      lhs_has_words_ = sizeof(Stored) * steps == sizeof(T) * words_ && lhs_depth_.is_dense(0, steps);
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

  // Packs rows of the left operand, unless they lie in memory as words and can be read in place.
  void prepare_left(OffsetSpan rows) {
    // The extra line keeps the rows in different cache sets.
    constexpr int64_t pitch = words_in<Stored>(kDepthBlock) + kLineBytes / sizeof(T);
    if (!lhs_has_words_) pack_left(lhs_, rows, lhs_steps_, left_, pitch);
    for (int64_t i = 0; i < rows.count; ++i) {
      const Stored* in_place = lhs_ + rows.at[i] + lhs_steps_.at[0];
      starts_[i] = lhs_has_words_ ? reinterpret_cast<const T*>(in_place) : left_ + i * pitch;
      if constexpr (kRightBias<Stored> != 0) excess_[i] = excess_of<Stored>(starts_[i], words_);
    }
  }

  // The first block of rows packs each panel of the right operand just before it uses it.
  void multiply_block(bool add, bool packs_right) {
    constexpr int64_t width = kTileColumns<T>;
    const OffsetSpan rows = lhs_rows_.stretch<T>(0, kRowBlock);
    prepare_left(rows);
    const int64_t tiles_in_panel = (rows.count + kTileRows - 1) / kTileRows;
    for (int64_t column = 0; column < rhs_columns_.count; column += width) {
      const int64_t panels_left = (rhs_columns_.count - column + width - 1) / width;
      if (packs_right && panels_left > 1) {
        prefetcher_.spread(rhs_, rhs_steps_, rhs_columns_.stretch<T>(column + width, width), tiles_in_panel);
      } else if (packs_right || column == 0) {
        prefetcher_.spread(lhs_, next_lhs_rows_.stretch<T>(0, kRowBlock), lhs_steps_, tiles_in_panel * panels_left);
      }
      // A panel that no later rows will read is overwritten by the next, which keeps it in the cache.
      T* panel = keeps_right_ ? right_ + column * words_ : right_;
      if (packs_right) pack_right(rhs_, rhs_steps_, rhs_columns_.stretch<T>(column, width), panel, width);
      multiply_panel(rows.count, column, panel, add);
    }
  }

  void multiply_panel(int64_t rows, int64_t column, const T* panel, bool add) {
    const int64_t columns = smaller(kTileColumns<T>, rhs_columns_.count - column);
    Tile<Stored> tile{};
    tile.right = panel;
    tile.steps = words_;
    tile.columns = out_columns_.at + column;
    tile.add = add;
    tile.rounded_columns = narrow_columns_.at + column;
    const bool rounds = kNarrowOut && pass_.k + kDepthBlock >= contraction_.depth.end;
    for (int64_t row = 0; row < rows; row += kTileRows) {
      const int64_t tile_rows = smaller(kTileRows, rows - row);
      tile.left = starts_ + row;
      tile.excess = excess_ + row;
      tile.out = targets_ + row;
      tile.rounded = rounds ? narrow_targets_ + row : nullptr;
      tile.prefetcher = prefetcher_.take(tile.steps / 2);
      if (column + columns <= dense_columns_) {
        multiply_tile_of(tile_rows, columns, tile);
      } else {
        multiply_ragged_tile(tile_rows, columns, tile);
      }
    }
  }

  const Contraction& contraction_;
  const Pass& pass_;
  T *const right_, *const left_, *const sums_;
  const int64_t column_block_;

  Corner corner_;
  bool keeps_right_ = false;
  const Stored *lhs_, *rhs_;
  Out* out_;
  Offsets lhs_rows_, next_lhs_rows_, lhs_depth_, rhs_depth_, rhs_columns_, out_rows_, out_columns_, narrow_columns_;
  OffsetSpan lhs_steps_, rhs_steps_;
  Prefetcher prefetcher_;
  const T* starts_[kRowBlock];
  T* targets_[kRowBlock];
  Stored* narrow_targets_[kRowBlock];
  T excess_[kRowBlock];
  int64_t dense_columns_, words_;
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

template <class Stored, class Out>
void multiply_in_passes(const Contraction& contraction, const Workspace& workspace) {
  using Thread = Gemm<Stored, Out>;
  const Nest &batch = contraction.batch, &rows = contraction.rows, &columns = contraction.columns,
             &depth = contraction.depth;
  const int64_t column_block = choose_column_block<Stored>(contraction, workspace.cache_bytes);
  static_assert(sizeof(Thread) <= kStateBytes && std::is_trivially_destructible_v<Thread>);
  Pass pass;
  const auto set_up = [&](char* own) {
    return new (own + kRightBytes + kLeftBytes) Thread(contraction, pass, column_block, own, workspace.memory);
  };
  Thread* caller = set_up(workspace.memory + kSumsBytes);
  Thread* spare = set_up(workspace.memory + kSumsBytes + kThreadBytes);
  const auto run = [](void* thread, int64_t task, int64_t next) { static_cast<Thread*>(thread)->run(task, next); };
  const auto sum_up = [&](Pass box) {
    for (pass = box; pass.k < depth.end; pass.k += kDepthBlock) {
      const int64_t block = smaller(kRowBlock, pass.rows) * smaller(column_block, length_of(columns));
      run_tasks({pass.tasks(), block * smaller(kDepthBlock, depth.end - pass.k), run, caller, spare});
    }
  };
  if (std::is_same_v<Out, Wide<Stored>> || has_one_run(contraction)) {
    const int64_t column_blocks = blocks_in(length_of(columns), column_block);
    sum_up({batch.begin, length_of(batch), columns.begin, column_blocks, rows.begin, length_of(rows), depth.begin});
  } else {
    // A 16-bit result is summed in f32, a band of rows at a time, and rounded once.
    const int64_t band = kSumsBytes / sizeof(Wide<Stored>) / column_block;
    for (int64_t item = batch.begin; item < batch.end; ++item) {
      for (int64_t column = columns.begin; column < columns.end; column += column_block) {
        for (int64_t row = rows.begin; row < rows.end; row += band) {
          sum_up({item, 1, column, 1, row, smaller(band, rows.end - row), depth.begin});
        }
      }
    }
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
    case Element::kF32: return multiply<float>(contraction, workspace);
    case Element::kF64: return multiply<double>(contraction, workspace);
    case Element::kInt8: return multiply<int8_t>(contraction, workspace);
    case Element::kInt32: return multiply<uint32_t>(contraction, workspace);
    case Element::kInt64: return multiply<uint64_t>(contraction, workspace);
  }
#endif
}

}  // namespace meshcut
