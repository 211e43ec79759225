// Which of a machine's cores its workers are computing on, so that one that lags can borrow the core of one that waits.
//
// The kernel cannot tell: a worker that waits for a peer spins. All of this is advice. A claim lapses by itself, so a
// worker that dies leaves nothing behind, and a wrong entry costs only time.
#pragma once

#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <memory>

#include "clock.h"

namespace meshcut {

inline int this_core() { return static_cast<unsigned>(sched_getcpu()) % CPU_SETSIZE; }

inline cpu_set_t only_core(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return cores;
}

// Returns how long this thread has been ready to run while another had its core, or zero if Linux does not say.
inline int64_t delay_ns() {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fopen("/proc/thread-self/schedstat", "re"), fclose);
  char text[64] = {};
  long long delay = 0;
  if (file && pread(fileno(file.get()), text, sizeof text - 1, 0) > 0) sscanf(text, "%*s %lld", &delay);
  return delay;
}

// One worker's view. Only the thread that runs its program may hold and offer.
class Cores {
 public:
  struct alignas(64) Entry {
    std::atomic<int64_t> until_ns;  // Zero, or long ago, if the core is free.
  };
  static constexpr size_t kTableBytes = (CPU_SETSIZE + 1) * sizeof(Entry);  // The last is for `are_crowded`.

  // A claim on one core. It is lost as soon as someone else writes to the entry.
  struct Claim {
    int core = 0;
    int64_t until_ns = -1;
  };

  // `table` is kTableBytes that all the machine's workers share, zero at first.
  explicit Cores(void* table) : table_(static_cast<Entry*>(table)) { sched_getaffinity(0, sizeof allowed_, &allowed_); }

  // Takes the core that this thread is on, even from a borrower.
  void hold(int64_t now) {
    const int core = this_core();
    if (core == own_.core && has(own_) && own_.until_ns - now > kClaimNs / 2) return;
    if (core != own_.core) give_up(own_);
    own_ = {core, now + kClaimNs};
    table_[core].until_ns = own_.until_ns;
  }

  // Frees the worker's core for as long as this lives. The thread stays on it meanwhile: left to itself, the kernel
  // would find no idle core to wake it on, and put it beside a worker that is computing.
  class Offer {
   public:
    explicit Offer(Cores& cores) : cores_(cores) {
      move_to(only_core(this_core()));
      cores_.give_up(cores_.own_);
      if (delay_ns_ - cores_.delay_ns_ > kSharedNs) cores_.table_[CPU_SETSIZE].until_ns = now_ns() + kCrowdedNs;
    }
    Offer(const Offer&) = delete;
    ~Offer() {
      cores_.hold(now_ns());
      move_to(cores_.allowed_);
      cores_.delay_ns_ = delay_ns();
    }

    // Returns how long other threads have kept this one off its core since the offer began.
    int64_t others_ran_ns() const { return delay_ns() - delay_ns_; }

   private:
    static void move_to(const cpu_set_t& cores) { sched_setaffinity(0, sizeof cores, &cores); }

    Cores& cores_;
    const int64_t delay_ns_ = delay_ns();
  };

  // Claims the core that this thread is on if it is free, or renews the claim that it has there.
  bool borrow(Claim& claim, int64_t now) {
    const int core = this_core();
    if (core != claim.core) give_up(claim);
    int64_t found = table_[core].until_ns;
    if (found > now && found != claim.until_ns) return false;
    if (found - now > kClaimNs / 2) return true;
    claim = {core, now + kClaimNs};
    return table_[core].until_ns.compare_exchange_strong(found, claim.until_ns);
  }

  void give_up(Claim& claim) {
    table_[claim.core].until_ns.compare_exchange_strong(claim.until_ns, 0);
    claim.until_ns = -1;
  }

  bool has(Claim claim) const { return table_[claim.core].until_ns == claim.until_ns; }

  // Returns whether some worker has lately had to share its core while it computed, as with a busy batch loader.
  bool are_crowded(int64_t now) const { return table_[CPU_SETSIZE].until_ns > now; }

  cpu_set_t free(int64_t now) const {
    cpu_set_t cores{};
    for (int core = 0, left = CPU_COUNT(&allowed_); left > 0; ++core) {
      if (!CPU_ISSET(core, &allowed_)) continue;
      if (table_[core].until_ns <= now) CPU_SET(core, &cores);
      --left;
    }
    return cores;
  }

 private:
  static constexpr int64_t kClaimNs = 20'000'000;  // Longer than most stretches without a matmul or a collective.
  static constexpr int64_t kSharedNs = 5'000'000;  // Longer than an agent or a light loader runs at a time.
  static constexpr int64_t kCrowdedNs = 1'000'000'000;

  Entry* const table_;
  cpu_set_t allowed_{};
  Claim own_;
  int64_t delay_ns_ = 0;  // As of the end of the last offer.
};

}  // namespace meshcut
