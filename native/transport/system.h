// Small wrappers of the operating system.
#pragma once

#include <time.h>
#include <unistd.h>

#include <cstdint>
#include <utility>

namespace meshcut {

constexpr int64_t kMillisecondNs = 1'000'000;

// The clock of Python's time.monotonic().
inline int64_t now_ns() {
  timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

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

}  // namespace meshcut
