#include "spare_threads.h"

#include <pthread.h>
#include <sched.h>

#include <array>
#include <atomic>
#include <cfenv>
#include <optional>
#include <span>
#include <thread>

#include "../common/clock.h"
#include "../common/cores.h"

namespace meshcut {
namespace {

constexpr int64_t kWorthMultiplies = 16 << 20;  // What must be left for a call to pay: about 0.3 ms.
constexpr int64_t kLingerNs = 300'000;          // The next product is usually this near.
constexpr int64_t kArrivalNs = 300'000;         // A thread that has not come by then is sent elsewhere.
constexpr int64_t kPatienceNs = 400'000;        // For a task. Most take a third of it.

// The tasks that nobody has taken.
struct alignas(8) Untaken {
  uint32_t begin, end;
};

// What the threads share. The rest of it is valid for whoever has taken a task.
struct Work {
  std::atomic<Untaken> untaken{};
  std::atomic<int64_t> spared_tasks = 0;
  const Tasks* tasks = nullptr;
  std::fenv_t environment;  // XLA's threads flush subnormal numbers to zero.

  std::optional<Untaken> take(bool from_the_end) {
    for (Untaken seen = untaken; seen.begin < seen.end;) {
      if (untaken.compare_exchange_weak(seen, {seen.begin + !from_the_end, seen.end - from_the_end})) return seen;
    }
    return std::nullopt;
  }
};

class SpareThread {
 public:
  SpareThread(Cores& cores, Work& work, int number)
      : cores_(cores), work_(work), number_(number), thread_(&SpareThread::serve, this) {
    pthread_setname_np(thread_.native_handle(), "mc-products");
  }

  bool needs_a_core(int64_t now) const { return !cores_.has({core_, until_ns_}) && now - called_ns_ > kArrivalNs; }

  void call_to(const cpu_set_t& cores, int64_t now) {
    move_to(cores);
    called_ns_ = now;
    if (!called_.exchange(true)) called_.notify_one();
  }

  // If it has been pushed off its core, it gets ours. We then sleep, so that a hang there is a hang here.
  void await(int64_t since_ns) {
    while (now_ns() - since_ns < kPatienceNs) {
      if (!busy_) return;
    }
    if (!busy_) return;
    move_to(only_core(this_core()));
    busy_.wait(true);
  }

 private:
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
        sched_yield();  // The core's owner looks whether its wait is over, while we hold no task.
      }
      cores_.give_up(claim);
      called_ = false;
    }
  }

  bool run_a_task() {
    if (const Untaken seen = work_.untaken; seen.begin == seen.end) return false;
    busy_ = true;  // First, so that whoever finds no task left also finds this.
    const std::optional<Untaken> before = work_.take(true);
    if (before) {
      std::fesetenv(&work_.environment);
      ++work_.spared_tasks;
      work_.tasks->run(work_.tasks->states[number_], before->end - 1, int64_t{before->end} - 2);
    }
    busy_ = false;
    busy_.notify_one();
    return before.has_value();
  }

  Cores& cores_;
  Work& work_;
  const int number_;
  int64_t called_ns_ = 0;
  std::atomic<int> called_ = false, busy_ = false;
  std::atomic<int> core_ = 0;
  std::atomic<int64_t> until_ns_ = -1;
  std::thread thread_;
};

// Never destroyed, as its threads never end.
struct Team {
  Cores* cores = nullptr;
  Work work;
  std::array<SpareThread*, kMostSpareThreads> threads{};
  int count = 0;

  void share(const Tasks& tasks) {
    work.tasks = &tasks;
    std::fegetenv(&work.environment);
    work.untaken = {0, static_cast<uint32_t>(tasks.count)};
    while (const std::optional<Untaken> before = work.take(false)) {
      const int64_t now = now_ns();
      cores->hold(now);
      call_another((before->end - before->begin - 1) * tasks.multiplies_each, now);
      tasks.run(tasks.states[0], before->begin, before->begin + 1);
    }
    const int64_t since_ns = now_ns();
    for (SpareThread* thread : std::span(threads).first(count)) thread->await(since_ns);
  }

  // One at a time, so that two do not go for the same core.
  void call_another(int64_t multiplies_left, int64_t now) {
    for (int index = 0; index < count && multiplies_left >= (index + 1) * kWorthMultiplies; ++index) {
      if (!threads[index]->needs_a_core(now)) continue;
      const cpu_set_t free = cores->free(now);
      if (CPU_COUNT(&free) > 0) threads[index]->call_to(free, now);
      return;
    }
  }
} team;

}  // namespace

void use_spare_threads(Cores& cores, int count) {
  team.cores = &cores;
  team.count = count;
  for (int index = 0; index < count; ++index) {
    if (!team.threads.at(index)) team.threads[index] = new SpareThread(cores, team.work, index + 1);
  }
}

int64_t spared_tasks() { return team.work.spared_tasks; }

int spare_threads() { return team.count; }

void run_tasks(const Tasks& tasks) {
  if (team.count && tasks.count * tasks.multiplies_each >= kWorthMultiplies / 4) return team.share(tasks);
  for (int64_t task = 0; task < tasks.count; ++task) tasks.run(tasks.states[0], task, task + 1);
}

}  // namespace meshcut
