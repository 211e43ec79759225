// A trail lists, in program order, a checksum of what a worker gave to each collective and of what it got back.
//
// Two runs of one step leave the same trail. If they do not, the first entry that differs tells the worker whether it
// went wrong itself, or was only sent something wrong (runtime/protocol/repeats.py).
#pragma once

#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

namespace meshcut {

// Keeps nothing, and computes no checksum, except between begin() and take(). Any thread may use it.
class Trail {
 public:
  // This is the lowest bit of an entry.
  enum Kind : uint32_t { kGiven = 0, kReceived = 1 };

  void begin() {
    std::lock_guard lock(mutex_);
    entries_.clear();
    is_kept_ = true;
  }

  template <typename ComputeChecksum>
  void add(Kind kind, ComputeChecksum checksum) {
    std::lock_guard lock(mutex_);
    if (!is_kept_) return;
    const uint32_t entry = static_cast<uint32_t>(checksum()) << 1;
    if (entries_.size() < kMostEntries) {
      entries_.push_back(entry | kind);
    } else {  // The rest share the last entry, which blames nobody.
      entries_.back() = (entries_.back() * kMultiplier + entry) | kReceived;
    }
  }

  std::vector<uint32_t> take() {
    std::lock_guard lock(mutex_);
    is_kept_ = false;
    return std::exchange(entries_, {});
  }

 private:
  static constexpr size_t kMostEntries = 1 << 16;
  static constexpr uint32_t kMultiplier = 0x01000193;

  std::mutex mutex_;
  std::vector<uint32_t> entries_;
  bool is_kept_ = false;
};

}  // namespace meshcut
