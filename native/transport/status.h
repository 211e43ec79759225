// The state of a transport that outlives its generations: the lease that lets the worker send, and the counters that it
// reports. Any thread may use it.
#pragma once

#include <atomic>
#include <limits>
#include <mutex>
#include <optional>
#include <vector>

#include "../common/cores.h"
#include "../common/trail.h"

namespace meshcut {

// The timing of one collective, for traces.
struct CollectiveSpan {
  // The number of the collective's call in the program's text, as in Call::site.
  uint32_t site;
  bool background;
  int64_t start_ns, end_ns, waited_ns;
  // The peer that the longest wait was for.
  std::optional<int> waited_for;
};

// A ring buffer of the latest spans. It keeps none until reserve() is called.
class SpanLog {
 public:
  void reserve(size_t capacity) {
    std::lock_guard lock(mutex_);
    spans_.assign(capacity, {});
    added_ = 0;
  }

  void add(const CollectiveSpan& span) {
    std::lock_guard lock(mutex_);
    if (!spans_.empty()) spans_[added_++ % spans_.size()] = span;
  }

  // Removes the spans and returns them, oldest first.
  std::vector<CollectiveSpan> take() {
    std::lock_guard lock(mutex_);
    std::vector<CollectiveSpan> taken;
    for (size_t i = added_ - std::min(added_, spans_.size()); i < added_; ++i)
      taken.push_back(spans_[i % spans_.size()]);
    added_ = 0;
    return taken;
  }

 private:
  std::mutex mutex_;
  std::vector<CollectiveSpan> spans_;
  size_t added_ = 0;
};

// The lease and the counters, which Python sets and reads while collectives run.
struct Status {
  // When the lease ends, on the clock of now_ns() and of Python's time.monotonic().
  std::atomic<int64_t> lease_end_ns = std::numeric_limits<int64_t>::max();
  std::atomic<uint64_t> sent_bytes = 0;
  // This grows while a queue waits, which tells a waiting thread from a frozen one.
  std::atomic<uint64_t> wakeups = 0;
  // The total time that the calling thread has spent waiting for peers.
  std::atomic<int64_t> stalled_ns = 0;
  // The part of that time in which it needed the network.
  std::atomic<int64_t> network_wait_ns = 0;
  SpanLog spans;
  Trail trail;
  // If this is set, the calling thread offers its core to other workers while it waits.
  Cores* cores = nullptr;
};

}  // namespace meshcut
