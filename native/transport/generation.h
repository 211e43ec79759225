// A generation holds a worker's connections from one connect() until the first fault. The classes nest like this:
//
//     Generation               all of one worker's connections, with an abort flag
//       CollectiveQueue (2)    collectives in program order, over one Channel for each peer
//         PendingCollective    one collective, which follows the rounds of its MessagePlan
//           PendingRound       one message to and from each peer
//
// The foreground queue runs on the calling thread. The background queue has its own thread and channels, so that a slow
// transfer between machines holds up neither arithmetic nor the collectives inside a machine.
#pragma once

#include <list>
#include <thread>

#include "collective_queue.h"
#include "stream.h"

namespace meshcut {

// The message plans of all the collectives in a program, by Call::key.
using MessagePlans = std::map<uint64_t, MessagePlan>;

struct GenerationOptions {
  Identity identity;
  int rank;
  int64_t spin_ns;
  int64_t stay_awake_ns = 0;
};

// Runs one worker's collectives. Destroying it aborts them and closes the connections.
class Generation {
 public:
  Generation(GenerationOptions options, std::shared_ptr<const MessagePlans> plans, Channels foreground,
             Channels background, std::shared_ptr<Status> status);
  ~Generation();

  // Marks the start of a call of a function, such as the step. Without it, a worker that left a loop one trip early
  // would find that trip's collective again in its next step, and the two would match.
  void next_invocation();
  // Numbers the foreground's collectives afresh, after a loop that the workers of idle pipeline stages have skipped.
  void rejoin();

  // transfer() runs a collective on the calling thread. begin() starts one in the background, and finish() waits for
  // the one that has these buffers. Each returns false after a fault. By then no thread uses the buffers of any
  // collective, so they may be freed.
  bool transfer(Call call, Buffers buffers);
  // A collective that is not `wanted` moves nothing, and is complete at once.
  bool begin(Call call, Buffers buffers, bool wanted = true);
  bool finish(Buffers buffers);
  Stream& stream(uint32_t first_site) { return streams_[first_site]; }

  // Ends the generation with this fault, unless it has one already. Any thread may call it, and nothing is sent once it
  // has returned. But it gives up waiting for a thread that is frozen inside a collective, so that the worker can still
  // report its abort. If that thread ever wakes, it stops after the few sends that it was about to make.
  // Returns whether all have stopped, so that the buffers of every collective may be freed.
  bool abort(Fault fault);
  std::optional<Fault> fault() const { return abort_flag_.fault(); }
  Progress progress() const;
  // Returns the id of the background queue's thread if that has collectives to run, and otherwise zero.
  int busy_thread() const { return unfinished_calls_ > 0 ? runner_id_.load() : 0; }

 private:
  struct BackgroundCall {
    const MessagePlan* plan;
    Call call;
    std::vector<Bytes> buffers;
    bool wanted, enqueued, done;
  };

  const MessagePlan* find(Call call, Buffers buffers);
  bool stop();
  bool join(int64_t deadline_ns);
  void run_background();

  const GenerationOptions options_;
  const std::shared_ptr<const MessagePlans> plans_;
  const std::shared_ptr<Status> status_;
  AbortFlag abort_flag_;
  CollectiveQueue foreground_, background_;
  std::map<uint32_t, Stream> streams_;

  std::mutex mutex_;
  Condition changed_;
  // This wakes the background queue when a call is added while it waits for peers.
  File new_call_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  // Finished calls are recycled, so that a step allocates nothing.
  std::list<BackgroundCall> calls_, recycled_calls_;
  std::atomic<bool> finishing_ = false;
  std::atomic<int> unfinished_calls_ = 0, runner_id_ = 0;

  std::thread runner_;
};

}  // namespace meshcut
