// What outlives a generation: the lease that lets a worker send, and what it tells about itself. Any thread may use it.
#pragma once

#include <atomic>
#include <limits>
#include <mutex>
#include <optional>
#include <vector>

#include "../common/cores.h"

namespace meshcut {

struct Span {
  uint32_t site;
  bool background;
  int64_t start_ns, end_ns, waited_ns;
  std::optional<int> waited_for;  // In the longest wait.
};

// Keeps the latest spans, or none until it is given room.
class SpanLog {
 public:
  void reserve(size_t capacity) {
    std::lock_guard lock(mutex_);
    spans_.assign(capacity, {});
    added_ = 0;
  }

  void add(const Span& span) {
    std::lock_guard lock(mutex_);
    if (!spans_.empty()) spans_[added_++ % spans_.size()] = span;
  }

  // Oldest first.
  std::vector<Span> take() {
    std::lock_guard lock(mutex_);
    std::vector<Span> taken;
    for (size_t i = added_ - std::min(added_, spans_.size()); i < added_; ++i)
      taken.push_back(spans_[i % spans_.size()]);
    added_ = 0;
    return taken;
  }

 private:
  std::mutex mutex_;
  std::vector<Span> spans_;
  size_t added_ = 0;
};

struct Status {
  std::atomic<int64_t> lease_end_ns = std::numeric_limits<int64_t>::max();
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> beats = 0;      // Grows while a lane waits, which tells waiting from being frozen.
  std::atomic<int64_t> stalled_ns = 0;  // That the calling thread has spent waiting for peers.
  std::atomic<int64_t> silence_ns = 0;  // Of the link that has been silent longest.
  SpanLog spans;
  Cores* cores = nullptr;  // If set, the calling thread offers its core while it waits.
};

}  // namespace meshcut
