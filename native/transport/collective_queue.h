// A queue runs collectives over its own set of channels. The corresponding queue of every worker sees the same sequence
// of collectives.
//
// Several collectives may be pending at once. Each channel carries their messages in sequence order, but no channel
// waits for another, so a link that stalls holds up only the collectives that need its data. The oldest collective is
// never held up by a later one.
#pragma once

#include <list>
#include <thread>

#include "pending_collective.h"
#include "status.h"

namespace meshcut {

struct QueueOptions {
  Identity identity;
  int rank;
  bool background;
  // How long the queue polls shared memory before it goes to sleep.
  int64_t spin_ns;
  // How long it polls any channel, if the worker has a core to itself that no other thread wants.
  int64_t stay_awake_ns = 0;
  // The background queue has that core only while this is set, because the worker's own thread waits for the queue.
  const std::atomic<bool>* is_awaited = nullptr;
};

// A snapshot of where a queue is: the collectives begun, the call site of the oldest, and the peer that it waits for.
struct Progress {
  uint64_t sequence;
  uint32_t site;
  std::optional<int> waiting_for;
  int64_t waiting_since_ns;
};

constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

// Locks a mutex, unless that takes until the deadline. Its holder may be a thread that has blocked for ever. Without a
// deadline it does not poll, because a worker that uses the processor is not taken for hung.
inline std::unique_lock<std::mutex> lock_until(std::mutex& mutex, int64_t deadline_ns) {
  if (deadline_ns == kNever) return std::unique_lock(mutex);
  std::unique_lock lock(mutex, std::defer_lock);
  while (!lock.try_lock() && now_ns() < deadline_ns) std::this_thread::sleep_for(std::chrono::microseconds(100));
  return lock;
}

// One thread at a time drives a queue. Any thread may call join() and progress().
class CollectiveQueue {
 public:
  CollectiveQueue(QueueOptions options, Channels channels, AbortFlag& abort_flag, Status& status);

  enum class Outcome { kCompleted, kInterrupted, kFailed };

  // Adds a collective to the pending ones. The list of buffers must stay valid until it is complete.
  void enqueue(const MessagePlan& plan, Call call, Buffers buffers);
  // Advances all pending collectives until the oldest is complete, or until `interrupt_fd` is readable while there is
  // nothing to do. It fails if the abort flag is raised, by this call or by any other thread.
  Outcome complete_oldest(int interrupt_fd = -1);
  // Enqueues and completes one collective, on a queue that has no other pending. Returns false after a fault.
  bool run(const MessagePlan& plan, Call call, Buffers buffers);
  // Starts numbering the collectives of the next call of a function.
  void next_invocation();
  // Waits until the queue has stopped using its buffers, or until the deadline. The abort flag must have been raised.
  // Returns false if it has not by the deadline.
  bool join(int64_t deadline_ns);

  Progress progress() const;
  const Channels& channels() const { return channels_; }

 private:
  static constexpr int kNobody = -1;

  bool advance();
  bool wait(int interrupt_fd);
  bool sleep(int interrupt_fd, bool& interrupted);
  void begin_span();
  void retire_oldest();
  void withdraw_buffers();
  void check_may_send() const;
  void check_unexpected_messages();

  const QueueOptions options_;
  const Channels channels_;
  AbortFlag& abort_flag_;
  Status& status_;

  std::mutex running_;
  // Completed collectives are recycled, so that a step allocates nothing.
  std::list<PendingCollective> pending_, recycled_;
  Header header_;
  uint32_t sends_ = 0, receives_ = 0;
  // The timing of the oldest collective, counted from when it became the oldest.
  CollectiveSpan span_{};
  int64_t longest_wait_ns_ = 0;
  std::vector<Blocker> blockers_, sleeping_on_;
  std::vector<pollfd> polled_;

  std::atomic<uint64_t> sequence_ = 0;
  std::atomic<uint32_t> site_ = 0;
  std::atomic<int> waiting_for_ = kNobody;
  std::atomic<int64_t> waiting_since_ns_ = 0;
};

}  // namespace meshcut
