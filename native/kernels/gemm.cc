// The blocked product of gemm.h, after Goto and van de Geijn: a block of the right operand is packed to stay in the
// second-level cache, and a few rows of the left operand at a time are multiplied with all of it.
#include "gemm.h"

#include "lanewise.h"
#include "packing.h"
#include "simd.h"
#include "tile.h"
#include "transpose.h"

namespace meshcut {
namespace {

constexpr int64_t kRowBlock = 48;
constexpr int64_t kRightBytes = 1 << 20, kLeftBytes = 256 << 10, kSumsBytes = 1 << 20;
static_assert(kRightBytes + kLeftBytes + kSumsBytes == kWorkspaceBytes);

template <class Stored, class Out>
class Gemm {
  using T = Wide<Stored>;
  static constexpr bool kNarrowOut = !std::is_same_v<Out, T>;

 public:
  Gemm(const Product& product, const Workspace& workspace)
      : product_(product),
        right_(reinterpret_cast<T*>(workspace.memory)),
        left_(reinterpret_cast<T*>(workspace.memory + kRightBytes)),
        sums_(reinterpret_cast<T*>(workspace.memory + kRightBytes + kLeftBytes)),
        column_block_(choose_column_block(workspace.cache_bytes)) {}

  void run() {
    const Nest &batch = product_.batch, &rows = product_.rows, &columns = product_.columns;
    // A 16-bit result is summed in f32, a band of rows at a time, and rounded once.
    const int64_t band = kNarrowOut ? kSumsBytes / sizeof(T) / column_block_ : rows.end;
    for (int64_t item = batch.begin; item < batch.end; ++item) {
      lhs_ = static_cast<const Stored*>(product_.lhs) + Offsets::offset_of(batch, &Axis::lhs, item);
      rhs_ = static_cast<const Stored*>(product_.rhs) + Offsets::offset_of(batch, &Axis::rhs, item);
      out_ = static_cast<Out*>(product_.out) + Offsets::offset_of(batch, &Axis::out, item);
      for (int64_t column = columns.begin; column < columns.end; column += column_block_) {
        for (int64_t row = rows.begin; row < rows.end; row += band) {
          multiply_band(row, smaller(row + band, rows.end), column, smaller(column_block_, columns.end - column));
        }
      }
    }
  }

 private:
  // As wide as half of the cache allows, and then evened out.
  int64_t choose_column_block(int64_t cache_bytes) const {
    const int64_t steps = smaller(kDepthBlock, product_.depth.end - product_.depth.begin);
    const int64_t fit = smaller(kRightBytes, cache_bytes / 2) / sizeof(T) / steps;
    const int64_t most = smaller(fit, Offsets::kCapacity) / kTileColumns<T>;
    const int64_t panels = (product_.columns.end - product_.columns.begin + kTileColumns<T> - 1) / kTileColumns<T>;
    const int64_t blocks = (panels + most - 1) / most;
    return (panels + blocks - 1) / blocks * kTileColumns<T>;
  }

  void multiply_band(int64_t row_begin, int64_t row_end, int64_t first_column, int64_t columns) {
    const Nest& depth = product_.depth;
    rhs_columns_.fill(product_.columns, &Axis::rhs, first_column, columns);
    aim_at_columns(first_column, columns);
    for (int64_t k = depth.begin; k < depth.end; k += kDepthBlock) {
      const int64_t steps = smaller(kDepthBlock, depth.end - k);
      lhs_depth_.fill(depth, &Axis::lhs, k, steps);
      rhs_depth_.fill(depth, &Axis::rhs, k, steps);
      lhs_steps_ = lhs_depth_.stretch<T>(0, steps);
      rhs_steps_ = rhs_depth_.stretch<T>(0, steps);
      lhs_depth_is_dense_ = lhs_depth_.is_dense(0, steps);
      for (int64_t row = row_begin; row < row_end; row += kRowBlock) {
        lhs_rows_.fill(product_.rows, &Axis::lhs, row, smaller(2 * kRowBlock, row_end - row));
        aim_at_rows(row, smaller(kRowBlock, row_end - row), row_begin);
        multiply_block(product_.accumulate || k > depth.begin, row == row_begin);
      }
    }
    if constexpr (kNarrowOut) round_band(row_begin, row_end, first_column, columns);
  }

  void aim_at_columns(int64_t first, int64_t count) {
    if constexpr (kNarrowOut) {
      const Axis padded{.size = column_block_, .lhs = 0, .rhs = 0, .out = 1};
      out_columns_.fill(Nest{&padded, 1, 0, padded.size}, &Axis::out, 0, padded.size);
    } else {
      out_columns_.fill(product_.columns, &Axis::out, first, count);
    }
    dense_columns_ = out_columns_.stretch<T>(0, out_columns_.count).dense;
  }

  void aim_at_rows(int64_t first, int64_t count, int64_t band_begin) {
    if constexpr (kNarrowOut) {
      for (int64_t i = 0; i < count; ++i) targets_[i] = sums_ + (first - band_begin + i) * column_block_;
    } else {
      out_rows_.fill(product_.rows, &Axis::out, first, count);
      for (int64_t i = 0; i < count; ++i) targets_[i] = out_ + out_rows_.at[i];
    }
  }

  // Rows that are dense and wide already are read where they lie.
  void prepare_left(Stretch rows) {
    if constexpr (std::is_same_v<Stored, T>) {
      if (lhs_depth_is_dense_) {
        for (int64_t i = 0; i < rows.count; ++i) starts_[i] = lhs_ + rows.at[i] + lhs_steps_.at[0];
        return;
      }
    }
    constexpr int64_t pitch = kDepthBlock + kLineBytes / sizeof(T);  // Keeps the rows in different cache sets.
    pack(lhs_, rows, lhs_steps_, left_, pitch);
    for (int64_t i = 0; i < rows.count; ++i) starts_[i] = left_ + i * pitch;
  }

  // The first block of rows packs each panel of the right operand just before it uses it.
  void multiply_block(bool add, bool packs_right) {
    constexpr int64_t width = kTileColumns<T>;
    const Stretch rows = lhs_rows_.stretch<T>(0, kRowBlock);
    prepare_left(rows);
    const int64_t tiles_in_panel = (rows.count + kTileRows - 1) / kTileRows;
    for (int64_t column = 0; column < rhs_columns_.count; column += width) {
      const int64_t panels_left = (rhs_columns_.count - column + width - 1) / width;
      if (packs_right && panels_left > 1) {
        upcoming_.spread(rhs_, rhs_steps_, rhs_columns_.stretch<T>(column + width, width), tiles_in_panel);
      } else if (packs_right || column == 0) {
        upcoming_.spread(lhs_, lhs_rows_.stretch<T>(rows.count, kRowBlock), lhs_steps_, tiles_in_panel * panels_left);
      }
      // A panel that no later rows will read is overwritten by the next, which keeps it in the cache.
      T* panel = packs_right && lhs_rows_.count <= kRowBlock ? right_ : right_ + column * rhs_steps_.count;
      if (packs_right) pack(rhs_, rhs_steps_, rhs_columns_.stretch<T>(column, width), panel, width);
      multiply_panel(rows.count, column, panel, add);
    }
  }

  void multiply_panel(int64_t rows, int64_t column, const T* panel, bool add) {
    const int64_t columns = smaller(kTileColumns<T>, rhs_columns_.count - column);
    Tile<T> tile{};
    tile.right = panel;
    tile.steps = lhs_steps_.count;
    tile.columns = out_columns_.at + column;
    tile.add = add;
    for (int64_t row = 0; row < rows; row += kTileRows) {
      const int64_t tile_rows = smaller(kTileRows, rows - row);
      tile.left = starts_ + row;
      tile.out = targets_ + row;
      tile.upcoming = upcoming_.take(tile.steps / 2);
      if (column + columns <= dense_columns_) {
        multiply_tile_of(tile_rows, (columns + kLanes<T> - 1) / kLanes<T>, tile);
      } else {
        multiply_ragged_tile(tile_rows, columns, tile);
      }
    }
  }

  void round_band(int64_t row_begin, int64_t row_end, int64_t first_column, int64_t columns) {
    out_columns_.fill(product_.columns, &Axis::out, first_column, columns);
    const bool dense = out_columns_.is_dense(0, columns);
    const int64_t* at = out_columns_.at;
    for (int64_t row = row_begin; row < row_end; ++row) {
      const T* sums = sums_ + (row - row_begin) * column_block_;
      Out* out = out_ + Offsets::offset_of(product_.rows, &Axis::out, row);
      for (int64_t i = 0; i < columns; ++i) narrow(sums[i], out[dense ? at[0] + i : at[i]]);
    }
  }

  const Product& product_;
  T *const right_, *const left_, *const sums_;
  const int64_t column_block_;

  const Stored *lhs_, *rhs_;
  Out* out_;
  Offsets lhs_rows_, lhs_depth_, rhs_depth_, rhs_columns_, out_rows_, out_columns_;
  Stretch lhs_steps_, rhs_steps_;
  Upcoming upcoming_;
  const T* starts_[kRowBlock];
  T* targets_[kRowBlock];
  int64_t dense_columns_;
  bool lhs_depth_is_dense_;
};

template <class Stored, class Out>
void multiply_into(const Product& product, const Workspace& workspace) {
  const bool left_has_columns = product.columns.axes[0].lhs != 0;
  if (left_has_columns) return Lanewise<Stored, Out>(product).run();
  Gemm<Stored, Out>(product, workspace).run();
}

template <class Stored>
void multiply(const Product& product, const Workspace& workspace) {
  if (product.out_type == product.operand_type) return multiply_into<Stored, Stored>(product, workspace);
  multiply_into<Stored, Wide<Stored>>(product, workspace);
}

}  // namespace

void MESHCUT_GEMM(const Product& product, const Workspace& workspace) {
  if (!product.depth.rank) {
    if (product.operand_type == Element::kInt32) return copy_transposed<uint32_t>(product);
    return copy_transposed<uint64_t>(product);
  }
  switch (product.operand_type) {
    case Element::kF16: return multiply<Float16>(product, workspace);
    case Element::kBF16: return multiply<BFloat16>(product, workspace);
    case Element::kF32: return multiply<float>(product, workspace);
    case Element::kF64: return multiply<double>(product, workspace);
    case Element::kInt32: return multiply<uint32_t>(product, workspace);
    case Element::kInt64: return multiply<uint64_t>(product, workspace);
  }
}

}  // namespace meshcut
