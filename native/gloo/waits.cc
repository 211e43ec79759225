#include "waits.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <stdexcept>

#include "../common/clock.h"
#include "../common/imports.h"

namespace meshcut::waits {
namespace {

// Workers give collectives a timeout of decades, which tells their waits from the library's others.
constexpr time_t kYearS = 365 * 24 * 3600;

struct Sleeper {
  std::atomic<int> thread = 0;
  std::atomic<int64_t> due_ns = 0;
};

// Few threads sleep at once. A lock would not do, because a thread could block while it held it.
std::array<Sleeper, 64> sleepers;
int64_t wakeup_ns = 0;
std::atomic<bool> is_cut = false;

// Holds a place among the sleepers for the calling thread, if one is free.
class Sleep {
 public:
  explicit Sleep(int64_t due_ns) {
    thread_local const int thread = syscall(SYS_gettid);
    place_ = std::ranges::find_if(sleepers, [](Sleeper& sleeper) {
      int nobody = 0;
      return sleeper.thread.compare_exchange_strong(nobody, thread);
    });
    if (place_ != sleepers.end()) place_->due_ns = due_ns;
  }
  ~Sleep() {
    if (place_ == sleepers.end()) return;
    place_->due_ns = 0;
    place_->thread = 0;
  }

 private:
  decltype(sleepers)::iterator place_;
};

// An older C library can only wait by the wall clock, whose jumps would make a thread look blocked.
int waking_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
#if __GLIBC_PREREQ(2, 30)
  if (deadline->tv_sec > time(nullptr) + kYearS) {
    const int64_t due_ns = now_ns() + wakeup_ns;
    const timespec due{due_ns / 1'000'000'000, due_ns % 1'000'000'000};
    const Sleep sleep(due_ns);
    const int error = pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, &due);
    if (error == ETIMEDOUT && is_cut) throw std::runtime_error("the step was aborted while a message was arriving");
    return error == ETIMEDOUT ? 0 : error;
  }
#endif
  return pthread_cond_timedwait(condition, mutex, deadline);
}

int watched_epoll_wait(int poller, epoll_event* events, int capacity, int timeout_ms) {
  if (timeout_ms <= 0) return epoll_wait(poller, events, capacity, timeout_ms);
  const Sleep sleep(now_ns() + timeout_ms * int64_t{1'000'000});
  return epoll_wait(poller, events, capacity, timeout_ms);
}

std::vector<int> threads_due_before(int64_t limit_ns) {
  std::vector<int> threads;
  for (const Sleeper& sleeper : sleepers) {
    if (const int64_t due_ns = sleeper.due_ns; due_ns != 0 && due_ns < limit_ns) threads.push_back(sleeper.thread);
  }
  return threads;
}

}  // namespace

void install(const char* library, int64_t wakeup_every_ns) {
  wakeup_ns = wakeup_every_ns;
  is_cut = false;
  redirect_import(library, "pthread_cond_timedwait", reinterpret_cast<void*>(waking_timedwait));
  redirect_import(library, "epoll_wait", reinterpret_cast<void*>(watched_epoll_wait));
}

void cut() { is_cut = true; }

std::vector<int> sleeping_threads() { return threads_due_before(INT64_MAX); }

std::vector<int> overdue_threads() { return threads_due_before(now_ns() - wakeup_ns); }

}  // namespace meshcut::waits
