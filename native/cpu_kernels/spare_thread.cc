#include "spare_thread.h"

#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <cfenv>
#include <optional>
#include <thread>

#include "../common/clock.h"
#include "../common/cores.h"

namespace meshcut {
namespace {

constexpr int64_t kMinMultiplies = 16 << 20;  // The work that makes waking the thread pay: about 0.3 ms.
constexpr int64_t kLingerNs = 300'000;        // How long the thread polls for the next contraction.
constexpr int64_t kArrivalNs = 300'000;       // If it has not started by then, it is moved to another core.
constexpr int64_t kSpinNs = 400'000;          // How long the caller spins while the thread finishes a task.

std::atomic<bool> halted = false;

class SpareThread {
 public:
  explicit SpareThread(Cores& cores) : cores_(cores), thread_(&SpareThread::serve, this) {
    pthread_setname_np(thread_.native_handle(), "mc-products");
  }

  void run(const Tasks& tasks) {
    tasks_ = &tasks;
    std::fegetenv(&environment_);
    untaken_ = {0, static_cast<uint32_t>(tasks.count)};
    while (const std::optional<Untaken> before = take(End::kFirst)) {
      const int64_t now = now_ns();
      cores_.hold(now);
      if ((before->end - before->begin - 1) * tasks.multiplies_each >= kMinMultiplies) wake_on_a_free_core(now);
      tasks.run(tasks.callers_state, before->begin, before->begin + 1);
    }
    wait_for_stolen_task();
  }

  int64_t tasks_done() const { return tasks_done_; }

 private:
  struct alignas(8) Untaken {
    uint32_t begin, end;
  };
  enum class End { kFirst, kLast };

  std::optional<Untaken> take(End end) {
    if (end == End::kFirst && halted) untaken_ = {0, 0};  // The spare thread must not come back to these tasks.
    for (Untaken seen = untaken_; seen.begin < seen.end;) {
      const Untaken rest{seen.begin + (end == End::kFirst), seen.end - (end == End::kLast)};
      if (untaken_.compare_exchange_weak(seen, rest)) return seen;
    }
    return std::nullopt;
  }

  void wake_on_a_free_core(int64_t now) {
    if (cores_.has({core_, until_ns_}) || now - called_ns_ < kArrivalNs) return;
    const cpu_set_t free = cores_.free(now);
    if (CPU_COUNT(&free) == 0) return;
    move_to(free);
    called_ns_ = now;
    if (!called_.exchange(true)) called_.notify_one();
  }

  // Waits for the thread's task. If it was preempted, it gets this core, and the caller sleeps so that a hang shows.
  void wait_for_stolen_task() {
    for (const int64_t start = now_ns(); busy_;) {
      if (now_ns() - start < kSpinNs) continue;
      move_to(only_core(this_core()));
      busy_.wait(true);
    }
  }

  void move_to(const cpu_set_t& cores) { pthread_setaffinity_np(thread_.native_handle(), sizeof cores, &cores); }

  void serve() {
    while (true) {
      called_.wait(false);
      Cores::Claim claim;
      for (int64_t worked_ns = now_ns(), now = worked_ns; now - worked_ns < kLingerNs; now = now_ns()) {
        if (!cores_.borrow(claim, now)) break;
        core_ = claim.core;
        until_ns_ = claim.until_ns;
        if (run_a_task()) worked_ns = now_ns();
        sched_yield();  // The core's owner can check whether its wait is over while no task is held.
      }
      cores_.give_up(claim);
      called_ = false;
    }
  }

  bool run_a_task() {
    if (const Untaken seen = untaken_; seen.begin == seen.end) return false;
    busy_ = true;  // Set first, so that a caller that finds no task left also sees this.
    const std::optional<Untaken> before = take(End::kLast);
    if (before) {
      std::fesetenv(&environment_);
      tasks_->run(tasks_->spares_state, before->end - 1, int64_t{before->end} - 2);
      ++tasks_done_;
    }
    busy_ = false;
    busy_.notify_one();
    return before.has_value();
  }

  Cores& cores_;
  int64_t called_ns_ = 0;

  std::atomic<Untaken> untaken_{};
  // These two are valid for whoever has taken a task.
  const Tasks* tasks_ = nullptr;
  std::fenv_t environment_;  // XLA's threads flush subnormal numbers to zero.

  std::atomic<int> called_ = false, busy_ = false;
  std::atomic<int> core_ = 0;  // The thread's claim, as the caller sees it.
  std::atomic<int64_t> until_ns_ = -1;
  std::atomic<int64_t> tasks_done_ = 0;
  std::thread thread_;
};

SpareThread* spare = nullptr;  // Never destroyed, as it never ends.

}  // namespace

void start_spare_thread(Cores& cores) { spare = new SpareThread(cores); }

void run_tasks(const Tasks& tasks) {
  // A contraction too small to call the thread can still use it if it lingers.
  if (spare && tasks.count * tasks.multiplies_each >= kMinMultiplies / 4) return spare->run(tasks);
  for (int64_t task = 0; task < tasks.count && !halted; ++task) tasks.run(tasks.callers_state, task, task + 1);
}

void set_halted(bool value) { halted = value; }

bool is_halted() { return halted; }

int64_t spared_tasks() { return spare ? spare->tasks_done() : 0; }

}  // namespace meshcut
