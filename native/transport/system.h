// Owners of the operating system's resources, which release them when they are destroyed.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <system_error>
#include <utility>

#include "../common/clock.h"

namespace meshcut {

constexpr int64_t kMillisecondNs = 1'000'000;

// Owns a file descriptor.
class File {
 public:
  explicit File(int fd) : fd_(fd) {}
  File(File&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  ~File() {
    if (fd_ >= 0) close(fd_);
  }
  int fd() const { return fd_; }

 private:
  int fd_;
};

// Maps a whole file. The memory is shared with every process that maps it, and is resident from the start.
class Mapping {
 public:
  Mapping(const File& file, size_t bytes)
      : start_(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.fd(), 0)), bytes_(bytes) {
    if (start_ == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  }
  Mapping(const Mapping&) = delete;
  ~Mapping() { munmap(start_, bytes_); }
  std::byte* data() const { return static_cast<std::byte*>(start_); }
  size_t size() const { return bytes_; }

 private:
  void* start_;
  size_t bytes_;
};

}  // namespace meshcut
