// A background transfer of stacks that a loop reads or fills one row a trip. It travels in slabs of rows, each a
// collective of its own, so the loop waits only for the slab that it has reached and never holds the link up.
//
// The loop does not hold the stacks, because XLA may copy what a loop holds. Rows are copied out and in here.
#pragma once

#include <span>
#include <vector>

#include "regions.h"

namespace meshcut {

class Generation;

struct Slab {
  uint64_t key;
  uint64_t first_row, rows;
  uint64_t scratch_start, scratch_bytes;

  bool holds(uint64_t row) const { return row - first_row < rows; }
};

// Each call returns false after a fault, like those of the Generation.
class Stream {
 public:
  // The slabs are in the order of the loop, and have consecutive sites. The buffers are sources, targets and scratch.
  void open(uint32_t first_site, std::span<const Slab> slabs, Buffers buffers);
  // For sources that are complete already.
  bool send_all(Generation& generation);
  bool take(Generation& generation, uint64_t row, Buffers rows);
  // A slab leaves once all its rows have been given.
  bool give(Generation& generation, uint64_t row, Buffers rows);
  // Waits for every slab. The buffers must be those that it was opened with.
  bool close(Generation& generation, Buffers buffers);

 private:
  size_t stacks() const { return buffers_.size() / 2; }
  Bytes rows_of(size_t buffer, uint64_t first, uint64_t count) const;
  bool fits(size_t first_buffer, Buffers rows) const;
  Buffers buffers_of(const Slab& slab);
  bool begin_next(Generation& generation);
  bool finish_next(Generation& generation);

  uint32_t first_site_ = 0;
  std::vector<Slab> slabs_;
  std::vector<Bytes> buffers_, slab_buffers_;
  uint64_t rows_ = 0, rows_given_ = 0;  // The second counts within the slab that is being filled.
  size_t begun_ = 0, finished_ = 0;
};

}  // namespace meshcut
