// Runs collectives over channels of its own. Every worker's lane sees the same sequence.
//
// Several may be in flight. Each channel carries their messages in that sequence, but no channel waits for another, so
// a link that stalls holds up only what depends on its data. The oldest is never held up by a later one.
#pragma once

#include <list>

#include "flight.h"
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

  enum class Outcome { kLanded, kInterrupted, kFailed };

  // Adds a collective to those in flight. The list of buffers must last as long as they do.
  void launch(const Schedule& schedule, Call call, Buffers buffers);
  // Works on all of them until the oldest has landed, or `interrupt_fd` is readable while there is nothing to do.
  // It fails if the alarm is raised, by this call or by anyone else. Afterwards nobody uses the buffers.
  Outcome fly(int interrupt_fd = -1);
  // Both at once, for a lane that has nothing else in flight.
  bool run(const Schedule& schedule, Call call, Buffers buffers);
  void next_invocation();
  // Once the alarm is raised, this returns when the lane has stopped for good.
  void join();

  Progress progress() const;
  const Channels& channels() const { return channels_; }

 private:
  static constexpr int kNobody = -1;

  bool advance();
  bool wait(int interrupt_fd);
  bool sleep(int interrupt_fd, bool& interrupted);
  void lead();
  void land();
  void give_up();
  void check_may_send() const;
  void check_unexpected_messages();

  const LaneOptions options_;
  const Channels channels_;
  Alarm& alarm_;
  Status& status_;

  std::mutex running_;
  std::list<Flight> flights_, spare_flights_;  // Those that have landed are used again, so a step allocates nothing.
  Header stamp_;
  Span span_{};  // Of the oldest, from when it became that.
  int64_t longest_wait_ns_ = 0;
  std::vector<Blocker> blockers_, sleeping_on_;
  std::vector<pollfd> polled_;

  std::atomic<uint64_t> sequence_ = 0;
  std::atomic<uint32_t> site_ = 0;
  std::atomic<int> waiting_for_ = kNobody;
  std::atomic<int64_t> waiting_since_ns_ = 0;
};

}  // namespace meshcut
