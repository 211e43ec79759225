// Implements a worker's connections for one generation. generation.h describes how the classes fit together.
#include "generation.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "../common/checksum.h"

namespace meshcut {
namespace {

// The number of pending background collectives is limited, because each is visited whenever a channel is ready.
constexpr int kMostInFlight = 16;
// A lease ends 9 s after a fault at the latest, and the abort must be reported within 10.
constexpr int64_t kAbortPatienceNs = 500'000'000;

// Adds a collective's sources or its destinations to the trail. It has as many of each, and then one scratch buffer.
void add_to(Trail& trail, Trail::Kind kind, Buffers buffers) {
  trail.add(kind, [&] {
    const size_t moves = buffers.size() / 2;
    Checksum checksum;
    for (Bytes buffer : buffers.subspan(kind == Trail::kGiven ? 0 : moves, moves)) checksum.add(buffer);
    return checksum.value();
  });
}

// Adds a collective that is complete. Its sources count as they are now, since they were read until now.
void add_complete(Trail& trail, Buffers buffers) {
  add_to(trail, Trail::kGiven, buffers);
  add_to(trail, Trail::kReceived, buffers);
}

}  // namespace

Generation::Generation(GenerationOptions options, std::shared_ptr<const MessagePlans> plans, Channels foreground,
                       Channels background, std::shared_ptr<Status> status)
    : options_(options),
      plans_(std::move(plans)),
      status_(std::move(status)),
      foreground_({options.identity, options.rank, /*background=*/false, options.spin_ns, options.stay_awake_ns},
                  std::move(foreground), abort_flag_, *status_),
      background_(
          {options.identity, options.rank, /*background=*/true, /*spin_ns=*/0, options.stay_awake_ns, &finishing_},
          std::move(background), abort_flag_, *status_) {}

Generation::~Generation() {
  abort({"aborted", "the transport was closed", std::nullopt});
  if (runner_.joinable()) runner_.join();
}

void Generation::next_invocation() {
  foreground_.next_invocation();
  background_.next_invocation();
}

void Generation::rejoin() { foreground_.next_invocation(); }

bool Generation::transfer(Call call, Buffers buffers) {
  const MessagePlan* plan = find(call, buffers);
  if (!plan || !foreground_.run(*plan, call, buffers)) return stop();
  if (call.half == Half::kBoth) {
    add_complete(status_->trail, buffers);
  } else {  // The other half's buffers may hold anything.
    add_to(status_->trail, call.half == Half::kSend ? Trail::kGiven : Trail::kReceived, buffers);
  }
  return true;
}

bool Generation::begin(Call call, Buffers buffers, bool wanted) {
  const MessagePlan* plan = find(call, buffers);
  if (!plan || abort_flag_.raised()) return stop();
  if (wanted) add_to(status_->trail, Trail::kGiven, buffers);
  std::lock_guard lock(mutex_);
  if (!runner_.joinable()) runner_ = std::thread(&Generation::run_background, this);
  if (recycled_calls_.empty()) recycled_calls_.emplace_back();
  BackgroundCall& entry = recycled_calls_.front();
  entry.plan = plan;
  entry.call = call;
  entry.buffers.assign(buffers.begin(), buffers.end());
  entry.wanted = wanted;
  entry.enqueued = entry.done = !wanted;
  unfinished_calls_ += wanted;
  calls_.splice(calls_.end(), recycled_calls_, recycled_calls_.begin());
  changed_.notify_all();
  eventfd_write(new_call_.fd(), 1);
  return true;
}

bool Generation::finish(Buffers buffers) {
  std::unique_lock lock(mutex_);
  auto entry =
      std::ranges::find_if(calls_, [&](const BackgroundCall& entry) { return same_memory(entry.buffers, buffers); });
  const bool was_wanted = entry != calls_.end() && entry->wanted;
  if (entry == calls_.end()) {
    abort_flag_.raise({"diverged", "a background collective was finished with other buffers than it began with", {}});
  } else {
    int64_t start_ns = now_ns();
    finishing_ = true;
    if (options_.stay_awake_ns && !entry->done) eventfd_write(new_call_.fd(), 1);  // The runner may now poll.
    changed_.wait(lock, [&] { return entry->done || abort_flag_.raised(); });
    finishing_ = false;
    int64_t end_ns = now_ns();
    status_->stalled_ns += end_ns - start_ns;
    status_->network_wait_ns += end_ns - start_ns;
    status_->spans.add({entry->call.site, false, start_ns, end_ns, end_ns - start_ns, std::nullopt});
    if (entry->done) recycled_calls_.splice(recycled_calls_.end(), calls_, entry);
  }
  lock.unlock();
  if (abort_flag_.raised()) return stop();
  if (was_wanted) add_complete(status_->trail, buffers);
  return true;
}

bool Generation::abort(Fault fault) {
  abort_flag_.raise(std::move(fault));
  return join(now_ns() + kAbortPatienceNs);
}

Progress Generation::progress() const {
  Progress foreground = foreground_.progress(), background = background_.progress();
  Progress current = finishing_ ? background : foreground;
  current.sequence = foreground.sequence + background.sequence;
  // Progress in either queue ends a wait.
  current.waiting_since_ns = std::max(foreground.waiting_since_ns, background.waiting_since_ns);
  return current;
}

const MessagePlan* Generation::find(Call call, Buffers buffers) {
  auto found = plans_->find(call.key);
  if (found != plans_->end() && found->second.accepts(buffers)) return &found->second;
  abort_flag_.raise(
      {"diverged", "collective " + std::to_string(call.site) + " is not in the loaded plan", options_.rank});
  return nullptr;
}

// Waits for both queues to stop, once the abort flag is raised. It returns false, for the callers' convenience.
bool Generation::stop() {
  join(kNever);
  return false;
}

bool Generation::join(int64_t deadline_ns) {
  const bool has_foreground = foreground_.join(deadline_ns), has_background = background_.join(deadline_ns);
  const std::unique_lock lock = lock_until(mutex_, deadline_ns);
  changed_.notify_all();
  return has_foreground && has_background && lock.owns_lock();
}

void Generation::run_background() {
  pthread_setname_np(pthread_self(), "mc-net-lane");
  runner_id_ = syscall(SYS_gettid);
  std::unique_lock lock(mutex_);
  while (!abort_flag_.raised()) {
    eventfd_t ignored;
    eventfd_read(new_call_.fd(), &ignored);
    auto unfinished = calls_ | std::views::filter([](const BackgroundCall& entry) { return !entry.done; });
    if (unfinished.empty()) {
      changed_.wait(lock, [&] { return unfinished_calls_ > 0 || abort_flag_.raised(); });
      continue;
    }
    BackgroundCall& oldest = unfinished.front();
    for (BackgroundCall& entry : unfinished | std::views::take(kMostInFlight)) {
      if (!std::exchange(entry.enqueued, true)) background_.enqueue(*entry.plan, entry.call, entry.buffers);
    }
    lock.unlock();
    CollectiveQueue::Outcome outcome = background_.complete_oldest(new_call_.fd());
    lock.lock();
    if (outcome == CollectiveQueue::Outcome::kInterrupted) continue;
    oldest.done = true;
    --unfinished_calls_;
    changed_.notify_all();
  }
}

}  // namespace meshcut
