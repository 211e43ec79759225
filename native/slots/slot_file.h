// A worker's view of the in-memory file that holds its slots (runtime/worker/slots.py).
//
// The file is mapped, because a write() copies at under half the speed. But only one window of it is resident in this
// process at a time, so the slots do not count as the worker's memory.
#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <span>
#include <system_error>

#include "scan.h"

namespace meshcut {

// The size of a window, which is that of a huge page.
constexpr size_t kWindowBytes = 2 << 20;

// Says that a file lacks the pages that are needed, where touching those would be fatal.
struct SlotError : std::system_error {
  using std::system_error::system_error;
};

class SlotFile {
 public:
  // Maps the first `bytes` of a file. The descriptor stays the caller's, and must stay open.
  SlotFile(int fd, size_t bytes, bool is_writable);
  SlotFile(const SlotFile&) = delete;
  ~SlotFile();

  // Gives a part of the file its pages. They are huge where the kernel allows, which makes a window cheap to move.
  void allocate(size_t offset, size_t bytes);
  void write(size_t offset, std::span<const std::byte> array, Scan& scan);
  void read(size_t offset, std::span<std::byte> array, Scan& scan);
  // Checks that the file is whole. Call it before the first array of a slot, which may be in the present window.
  void check() const;

 private:
  // Moves the window to an offset, and returns the window from there on, but no more than `most` bytes of it.
  std::span<std::byte> window_at(size_t offset, size_t most);
  void close_window();
  struct stat status() const;

  int fd_;
  size_t bytes_;
  bool is_writable_;
  size_t allocated_bytes_ = 0;
  void* reserved_;
  std::byte* start_;
  std::span<std::byte> window_;
};

}  // namespace meshcut
