// Regions describe strided pieces of a call's buffers, and a cursor reads or writes them as one stream of bytes. So a
// block is sent from, and received into, its own array without being packed first.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace meshcut {

using Bytes = std::span<std::byte>;
using ConstBytes = std::span<const std::byte>;
using Buffers = std::span<const Bytes>;

// Returns whether two lists name the same ranges of memory.
bool same_memory(Buffers one, Buffers other);

// One dimension of a strided box.
struct Axis {
  size_t size;
  size_t stride_bytes;
};

// A region consists of contiguous runs of `run_bytes` on a grid. Of all their bytes in order, it takes `bytes`,
// starting at `first_byte`. For example, columns 2 to 4 of a float32[10, 8] are runs of 12 bytes from offset 8, on a
// grid with one axis of size 10 and stride 32.
struct Region {
  uint32_t buffer;
  size_t offset_bytes;
  size_t first_byte;
  size_t bytes;
  size_t run_bytes;
  // The innermost axis comes first.
  std::vector<Axis> grid;
};

// A list of regions, whose bytes are taken one after the other.
class Regions {
 public:
  // Appends `count` elements of a box, starting at its element `first`. The box has its outermost axis first, and
  // starts `offset` elements into the buffer. Axes are merged so that the runs are as long as possible.
  void add(uint32_t buffer, size_t itemsize, size_t offset, size_t first, size_t count, std::span<const Axis> box);
  void add(Region region);

  size_t bytes() const { return bytes_; }
  std::span<const Region> list() const { return list_; }
  bool fits(std::span<const size_t> buffer_bytes) const;

 private:
  std::vector<Region> list_;
  size_t bytes_ = 0;
};

// A cursor is a position in the bytes of some regions, or of one plain range.
class Cursor {
 public:
  Cursor() = default;
  explicit Cursor(Bytes plain) : run_(plain), size_(plain.size()), left_(size_) {}
  Cursor(const Regions& regions, Buffers buffers);

  size_t size() const { return size_; }
  size_t left() const { return left_; }
  // Returns the contiguous bytes that come next. They are empty only at the end.
  Bytes run() const { return run_; }
  // Moves past `bytes`, which must lie within run().
  void advance(size_t bytes) {
    left_ -= bytes;
    run_ = run_.subspan(bytes);
    if (run_.empty() && left_ > 0) next_run();
  }

  // gather() copies from the cursor, and scatter() copies to it. Each copies as much as both sides allow, and returns
  // how much that was.
  size_t gather(Bytes into);
  size_t scatter(ConstBytes from);

 private:
  void next_run();
  void seek(size_t byte);

  Bytes run_;
  size_t size_ = 0, left_ = 0;
  const Region* region_ = nullptr;
  Buffers buffers_;
  // The position, within the region, of the run after this one.
  size_t next_byte_ = 0;
  // The number of further runs that are each one innermost stride on.
  size_t runs_left_in_row_ = 0;
  std::byte* run_start_ = nullptr;
};

}  // namespace meshcut
