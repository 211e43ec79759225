// Strided pieces of a call's buffers, read or written as one stream of bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace meshcut {

using Bytes = std::span<std::byte>;
using ConstBytes = std::span<const std::byte>;
using Buffers = std::span<const Bytes>;

bool same_memory(Buffers one, Buffers other);

struct Axis {
  size_t size;
  size_t stride_bytes;
};

// Contiguous runs of `run_bytes` on a grid. Of all their bytes in order, `bytes` are taken from `first_byte` on.
struct Region {
  uint32_t buffer;
  size_t offset_bytes;
  size_t first_byte;
  size_t bytes;
  size_t run_bytes;
  std::vector<Axis> grid;  // Innermost first.
};

class Regions {
 public:
  // Takes a box with its outermost axis first. Runs are made as long as they can be.
  void add(uint32_t buffer, size_t itemsize, size_t offset, size_t first, size_t count, std::span<const Axis> box);
  void add(Region region);

  size_t bytes() const { return bytes_; }
  std::span<const Region> list() const { return list_; }
  bool fits(std::span<const size_t> buffer_bytes) const;

 private:
  std::vector<Region> list_;
  size_t bytes_ = 0;
};

// A position in a stream of bytes.
class Cursor {
 public:
  Cursor() = default;
  explicit Cursor(Bytes plain) : run_(plain), size_(plain.size()), left_(size_) {}
  Cursor(const Regions& regions, Buffers buffers);

  size_t size() const { return size_; }
  size_t left() const { return left_; }
  // The contiguous bytes that come next. Empty only at the end.
  Bytes run() const { return run_; }
  // `bytes` must lie within run().
  void advance(size_t bytes) {
    left_ -= bytes;
    run_ = run_.subspan(bytes);
    if (run_.empty() && left_ > 0) next_run();
  }

  // Each copies as much as both sides allow, and returns how much that was.
  size_t gather(Bytes into);
  size_t scatter(ConstBytes from);

 private:
  void next_run();
  void seek(size_t byte);

  Bytes run_;
  size_t size_ = 0, left_ = 0;
  const Region* region_ = nullptr;
  Buffers buffers_;
  size_t next_byte_ = 0;         // Within the region, of the run after this one.
  size_t runs_left_in_row_ = 0;  // That are one innermost stride on.
  std::byte* run_start_ = nullptr;
};

}  // namespace meshcut
