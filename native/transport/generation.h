// A worker's connections from one connect() to the first fault.
//
// There are two lanes. The foreground lane runs on the calling thread. The background lane has a thread and channels
// of its own, so a slow transfer between machines holds up neither arithmetic nor the collectives inside a machine.
#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "lane.h"
#include "stream.h"

namespace meshcut {

using Schedules = std::map<uint64_t, Schedule>;  // By key.

struct GenerationOptions {
  Identity identity;
  int rank;
  int64_t spin_ns;
  int64_t silence_ns;  // After which a link counts as cut.
};

class Generation {
 public:
  Generation(GenerationOptions options, std::shared_ptr<const Schedules> schedules, Channels foreground, Channels background,
        std::shared_ptr<Status> status);
  ~Generation();

  // Before each call of a function. Otherwise a worker that left a loop one trip early would find that trip's
  // collective again in its next step, and the two would match.
  void next_invocation();

  // Each returns false after a fault. By then no thread uses the buffers of any collective, so they may be freed.
  bool transfer(Call call, Buffers buffers);
  bool begin(Call call, Buffers buffers, bool wanted = true);  // One that is not wanted is done at once.
  bool finish(Buffers buffers);
  Stream& stream(uint32_t first_site) { return streams_[first_site]; }

  // From any thread. Nothing is sent once this has returned.
  void abort(Fault fault);
  std::optional<Fault> fault() const { return alarm_.fault(); }
  Progress progress() const;

 private:
  struct Job {
    const Schedule* schedule;
    Call call;
    std::vector<Bytes> buffers;
    bool launched, done;
  };

  const Schedule* find(Call call, Buffers buffers);
  bool stop();
  void run_background();
  void watch_links();

  const GenerationOptions options_;
  const std::shared_ptr<const Schedules> schedules_;
  const std::shared_ptr<Status> status_;
  Alarm alarm_;
  Lane foreground_, background_;
  std::map<uint32_t, Stream> streams_;

  std::mutex mutex_;
  std::condition_variable changed_;
  File new_job_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};  // Wakes the background lane while it waits for peers.
  std::list<Job> jobs_, spare_jobs_;                      // Finished jobs are used again, so a step allocates nothing.
  std::atomic<bool> finishing_ = false;

  std::thread runner_, watcher_;
};

}  // namespace meshcut
