// Owners of the operating system's resources, which release them when they are destroyed.
#pragma once

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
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

// A condition variable whose notify_all() never waits. glibc's may wait for a sleeper to wake, which one that has
// blocked never does, and its worker could then not report its abort.
class Condition {
 public:
  void notify_all() {
    ++changes_;
    syscall(SYS_futex, &changes_, FUTEX_WAKE_PRIVATE, INT32_MAX);
  }

  template <typename IsMet>
  void wait(std::unique_lock<std::mutex>& lock, IsMet is_met) {
    for (uint32_t seen = changes_; !is_met(); seen = changes_) {
      lock.unlock();
      syscall(SYS_futex, &changes_, FUTEX_WAIT_PRIVATE, seen, nullptr);
      lock.lock();
    }
  }

 private:
  std::atomic<uint32_t> changes_ = 0;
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
