#include "slot_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <stdexcept>

namespace meshcut {
namespace {

// Older C libraries lack these names, and kernels before 5.14 and 6.1 refuse them, which only costs time.
constexpr int kPopulateRead = 22, kCollapse = 25;

[[noreturn]] void fail(int code) { throw SlotError(code, std::generic_category()); }

size_t round_up(size_t value) { return (value + kWindowBytes - 1) / kWindowBytes * kWindowBytes; }

}  // namespace

SlotFile::SlotFile(int fd, size_t bytes, bool is_writable) : fd_(fd), bytes_(bytes), is_writable_(is_writable) {
  reserved_ = mmap(nullptr, bytes + kWindowBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reserved_ == MAP_FAILED) fail(errno);
  start_ = reinterpret_cast<std::byte*>(round_up(reinterpret_cast<uintptr_t>(reserved_)));
  if (mmap(start_, bytes, PROT_READ | (is_writable ? PROT_WRITE : 0), MAP_SHARED | MAP_FIXED, fd, 0) == MAP_FAILED) {
    const int code = errno;
    munmap(reserved_, bytes + kWindowBytes);
    fail(code);
  }
  madvise(start_, bytes, MADV_DONTDUMP);
}

SlotFile::~SlotFile() { munmap(reserved_, bytes_ + kWindowBytes); }

void SlotFile::allocate(size_t offset, size_t bytes) {
  close_window();
  for (size_t at = offset / kWindowBytes * kWindowBytes; at < offset + bytes; at += kWindowBytes) {
    check();
    const size_t size = std::min(kWindowBytes, bytes_ - at);
    if (size == kWindowBytes && !posix_fallocate(fd_, at, 1)) {
      madvise(start_ + at, 1, kPopulateRead);  // A huge page is made only from a range that has some page.
      madvise(start_ + at, size, kCollapse);
      madvise(start_ + at, size, MADV_DONTNEED);
    }
    if (const int code = posix_fallocate(fd_, at, size)) fail(code);
    // A kernel that gives all such files huge pages has rounded the end up to one, which the plan does not count.
    if (size < kWindowBytes) fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, bytes_, kWindowBytes - size);
    allocated_bytes_ = 512 * status().st_blocks;
  }
}

void SlotFile::write(size_t offset, std::span<const std::byte> array, Scan& scan) {
  if (!is_writable_ || offset % kLineBytes) throw std::invalid_argument("the slot cannot be written there");
  for (size_t done = 0; done < array.size();) {
    const auto part = window_at(offset + done, array.size() - done);
    scan.add(array.data() + done, part.size(), part.data());
    done += part.size();
  }
}

void SlotFile::read(size_t offset, std::span<std::byte> array, Scan& scan) {
  if ((offset | reinterpret_cast<uintptr_t>(array.data())) % kLineBytes && array.size() >= kLineBytes)
    throw std::invalid_argument("the array is not aligned");
  for (size_t done = 0; done < array.size();) {
    const auto part = window_at(offset + done, array.size() - done);
    scan.add(part.data(), part.size(), array.data() + done);
    done += part.size();
  }
}

void SlotFile::check() const {
  const struct stat file = status();
  // The kernel may give back the end of the last huge page. Any more is the agent's doing, which has freed the file.
  if (static_cast<size_t>(file.st_size) < bytes_ || 512 * file.st_blocks + kWindowBytes < allocated_bytes_)
    fail(ENODATA);
}

struct stat SlotFile::status() const {
  struct stat file;
  if (fstat(fd_, &file)) fail(errno);
  return file;
}

std::span<std::byte> SlotFile::window_at(size_t offset, size_t most) {
  if (offset + most > bytes_) throw std::invalid_argument("the array ends after the file");
  const size_t first = offset / kWindowBytes * kWindowBytes;
  if (window_.data() != start_ + first) {
    close_window();
    check();
    window_ = {start_ + first, std::min(kWindowBytes, bytes_ - first)};
    if (madvise(window_.data(), window_.size(), kPopulateRead) && errno != EINVAL) {
      window_ = {};
      fail(errno);
    }
  }
  return window_.subspan(offset - first, std::min(most, window_.size() - (offset - first)));
}

void SlotFile::close_window() {
  if (!window_.empty()) madvise(window_.data(), window_.size(), MADV_DONTNEED);
  window_ = {};
}

}  // namespace meshcut
