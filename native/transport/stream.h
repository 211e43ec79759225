// A stream is a background transfer of stacked arrays that a loop reads or fills one row in each trip, such as the
// weights or gradients of a stack of layers. It travels in slabs of consecutive rows, and each slab is a collective of
// its own. With 48 layers in slabs of 3, trip 0 waits for rows 0 to 2 while rows 3 to 47 are still on their way.
//
// The loop does not carry the stacks, because XLA may copy what a loop carries. Instead, take() and give() copy single
// rows out and in.
#pragma once

#include <span>
#include <vector>

#include "regions.h"

namespace meshcut {

class Generation;

// The rows that one collective of a stream moves, with its message plan's key and its part of the scratch buffer.
struct Slab {
  uint64_t key;
  uint64_t first_row, rows;
  uint64_t scratch_start, scratch_bytes;

  bool holds(uint64_t row) const { return row - first_row < rows; }
};

// The state of one stream. Each call returns false after a fault, like those of Generation.
class Stream {
 public:
  // Starts a stream. The slabs are in the order of the loop, and have consecutive sites. The buffers are the sources,
  // the destinations and the scratch buffer.
  void open(uint32_t first_site, std::span<const Slab> slabs, Buffers buffers);
  // Begins every slab at once. This is for an incoming stream, whose sources are complete before the loop.
  bool send_all(Generation& generation);
  // Copies one row of each destination to `rows`, after waiting for its slab if necessary.
  bool take(Generation& generation, uint64_t row, Buffers rows);
  // Copies `rows` into one row of each source. A slab is sent once all its rows have been given.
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
  // `rows_given_` counts within the slab that is being filled.
  uint64_t rows_ = 0, rows_given_ = 0;
  size_t begun_ = 0, finished_ = 0;
};

}  // namespace meshcut
