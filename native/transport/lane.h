// Runs collectives one after the other over channels of its own. Every worker's lane sees the same sequence.
#pragma once

#include "exchange.h"
#include "status.h"

namespace meshcut {

struct LaneOptions {
  Identity identity;
  int rank;
  bool background;
  int64_t spin_ns;  // How long to keep trying shared memory before going to sleep.
};

struct Progress {
  uint64_t sequence;
  uint32_t site;
  std::optional<int> waiting_for;
  int64_t waiting_since_ns;
};

class Lane {
 public:
  Lane(LaneOptions options, Channels channels, Alarm& alarm, Status& status);

  // Returns false if the alarm is raised, by this call or by anyone else. Afterwards nobody uses the buffers.
  bool run(const Schedule& schedule, Call call, Buffers buffers);
  void next_invocation();
  // Once the alarm is raised, this returns when the lane has stopped for good.
  void join() { std::lock_guard lock(running_); }

  Progress progress() const;
  const Channels& channels() const { return channels_; }

 private:
  static constexpr int kNobody = -1;

  void run_rounds(const Schedule& schedule, Buffers buffers);
  void settle(const Schedule& schedule);
  template <typename Attempt, typename Blockers>
  void wait(Attempt attempt, Blockers blockers);
  template <typename Attempt>
  bool sleep(Attempt attempt, std::span<const Blocker> blockers);
  void check_may_send() const;
  void check_unexpected_messages();

  const LaneOptions options_;
  const Channels channels_;
  Alarm& alarm_;
  Status& status_;

  std::mutex running_;
  Exchange exchange_;
  Header stamp_;
  Span span_{};
  int64_t longest_wait_ns_ = 0;
  std::vector<Blocker> sleeping_on_;
  std::vector<pollfd> polled_;

  std::atomic<uint64_t> sequence_ = 0;
  std::atomic<uint32_t> site_ = 0;
  std::atomic<int> waiting_for_ = kNobody;
  std::atomic<int64_t> waiting_since_ns_ = 0;
};

}  // namespace meshcut
