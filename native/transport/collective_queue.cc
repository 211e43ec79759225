#include "collective_queue.h"

#include <sched.h>

#include <algorithm>
#include <cstring>
#include <utility>

#if defined(__x86_64__)
#include <xmmintrin.h>
#endif

namespace meshcut {
namespace {

constexpr int kWakeupMs = 250;
// A shorter wait is for a peer that is already in the same collective, so the core is not worth offering.
constexpr int64_t kOfferAfterNs = 50'000;
// A worker with a core to itself polls this many times as long, since a virtual core that has halted is slow to wake.
// Not where cores are crowded, though: Linux is slow to move a waiting thread unless another core goes idle.
constexpr int64_t kOwnCoreSpins = 10;
// A thread that has had the polling worker's core for this long has work to do, perhaps at a low priority.
constexpr int64_t kWantedNs = 2'000'000;

// XLA's threads flush subnormal numbers to zero. Sums must not depend on which thread makes them.
#if defined(__x86_64__)
class FlushSubnormals {
 public:
  FlushSubnormals() { _mm_setcsr(saved_ | kFlushToZero | kSubnormalsAreZero); }
  ~FlushSubnormals() { _mm_setcsr(saved_); }

 private:
  static constexpr unsigned kFlushToZero = 0x8000, kSubnormalsAreZero = 0x40;
  unsigned saved_ = _mm_getcsr();
};
#else
struct FlushSubnormals {};
#endif

}  // namespace

CollectiveQueue::CollectiveQueue(QueueOptions options, Channels channels, AbortFlag& abort_flag, Status& status)
    : options_(options), channels_(std::move(channels)), abort_flag_(abort_flag), status_(status), header_{} {
  header_.sender = options.rank;
  header_.identity = options.identity;
}

void CollectiveQueue::enqueue(const MessagePlan& plan, Call call, Buffers buffers) {
  std::lock_guard lock(running_);
  ++sequence_;
  header_.sequence += call.half == Half::kBoth;
  header_.key = call.key;
  header_.site = call.site;
  Header header = header_;
  if (call.half != Half::kBoth) {
    header.sequence = 0;
    header.invocation = call.half == Half::kSend ? ++sends_ : ++receives_;
  }
  if (recycled_.empty()) recycled_.emplace_back();
  recycled_.front().prepare(plan, buffers, header, channels_, call.half);
  pending_.splice(pending_.end(), recycled_, recycled_.begin());
  if (pending_.size() == 1) begin_span();
}

CollectiveQueue::Outcome CollectiveQueue::complete_oldest(int interrupt_fd) {
  std::lock_guard lock(running_);
  if (abort_flag_.raised()) return Outcome::kFailed;
  [[maybe_unused]] FlushSubnormals flush;
  try {
    while (!pending_.front().is_complete()) {
      if (!advance() && !wait(interrupt_fd)) return Outcome::kInterrupted;
    }
  } catch (Fault& fault) {
    abort_flag_.raise(std::move(fault));
    withdraw_buffers();
    return Outcome::kFailed;
  }
  retire_oldest();
  return Outcome::kCompleted;
}

bool CollectiveQueue::run(const MessagePlan& plan, Call call, Buffers buffers) {
  enqueue(plan, call, buffers);
  return complete_oldest() == Outcome::kCompleted;
}

void CollectiveQueue::next_invocation() {
  std::lock_guard lock(running_);
  ++header_.invocation;
  header_.sequence = 0;
}

bool CollectiveQueue::join(int64_t deadline_ns) {
  const std::unique_lock lock = lock_until(running_, deadline_ns);
  if (lock && !pending_.empty()) withdraw_buffers();
  return lock.owns_lock();
}

void CollectiveQueue::begin_span() {
  site_ = pending_.front().header().site;
  span_ = {site_, options_.background, now_ns(), 0, 0, std::nullopt};
  longest_wait_ns_ = 0;
}

void CollectiveQueue::retire_oldest() {
  span_.end_ns = now_ns();
  if (!options_.background) {
    status_.stalled_ns += span_.waited_ns;
    if (status_.cores) status_.cores->hold(span_.end_ns);
  }
  status_.spans.add(span_);
  recycled_.splice(recycled_.begin(), pending_, pending_.begin());
  if (!pending_.empty()) begin_span();
}

void CollectiveQueue::withdraw_buffers() {
  for (const auto& [peer, channel] : channels_) channel->withdraw();
  waiting_for_ = kNobody;
}

// Advances every pending collective, and returns whether anything moved. If nothing did, `blockers_` says why.
bool CollectiveQueue::advance() {
  bool moved = false;
  blockers_.clear();
  for (auto collective = pending_.begin(); collective != pending_.end(); ++collective) {
    auto is_free = [this, collective](int peer, Need need) {
      auto needs_it = [&](const PendingCollective& earlier) { return earlier.needs(peer, need); };
      return std::none_of(std::reverse_iterator(collective), pending_.rend(), needs_it);
    };
    check_may_send();
    moved |= collective->advance(is_free);
    if (size_t bytes = collective->take_sent_bytes()) status_.sent_bytes += bytes;
    std::ranges::copy(collective->blockers(), std::back_inserter(blockers_));
  }
  return moved;
}

// Polls and then sleeps until something moves, and returns false if it was interrupted first. Yielding makes the
// polling harmless where workers outnumber cores.
bool CollectiveQueue::wait(int interrupt_fd) {
  int64_t start_ns = waiting_since_ns_ = now_ns();
  bool spin = std::ranges::all_of(blockers_, [](Blocker blocker) { return blocker.channel->is_shared_memory(); });
  Cores* cores = options_.background ? nullptr : status_.cores;
  int64_t spin_ns = spin ? options_.spin_ns * (cores && !cores->are_crowded(start_ns) ? kOwnCoreSpins : 1) : 0;
  if (status_.cores) spin_ns = std::max(spin_ns, options_.stay_awake_ns);
  std::optional<Cores::Offer> offer;
  int peer = kNobody;
  bool moved = false;
  for (bool interrupted = false; !moved && !interrupted;) {
    waiting_for_ = peer = blockers_.front().channel->peer();
    const int64_t so_far_ns = now_ns() - start_ns;
    if (cores && !offer && (!spin || so_far_ns >= kOfferAfterNs)) offer.emplace(*cores);
    if (so_far_ns < spin_ns && (!options_.is_awaited || *options_.is_awaited)) {
      sched_yield();
      // Time that a virtual machine's host takes makes a yield long too, but is no delay to Linux.
      const bool was_long = now_ns() - start_ns - so_far_ns > kWantedNs;
      if (options_.stay_awake_ns && offer && was_long && offer->others_ran_ns() > kWantedNs) spin_ns = 0;
      moved = advance();
    } else {
      moved = sleep(interrupt_fd, interrupted) || advance();
    }
  }
  waiting_for_ = kNobody;
  int64_t waited_ns = now_ns() - start_ns;
  span_.waited_ns += waited_ns;
  if (!spin && !options_.background) status_.network_wait_ns += waited_ns;
  if (waited_ns > longest_wait_ns_) {
    longest_wait_ns_ = waited_ns;
    span_.waited_for = peer;
  }
  return moved;
}

// Sleeps until a blocked channel is ready, or for kWakeupMs. Returns true if something moved, so that it did not sleep.
bool CollectiveQueue::sleep(int interrupt_fd, bool& interrupted) {
  sleeping_on_ = blockers_;
  polled_.clear();
  for (Blocker blocker : sleeping_on_) polled_.push_back(blocker.channel->prepare_wait(blocker.need));
  polled_.push_back({abort_flag_.fd(), POLLIN, 0});
  polled_.push_back({interrupt_fd, POLLIN, 0});
  bool moved = advance();
  bool timed_out = !moved && poll(polled_.data(), polled_.size(), kWakeupMs) == 0;
  for (size_t i = 0; i < sleeping_on_.size(); ++i) sleeping_on_[i].channel->end_wait(polled_[i].revents);
  interrupted = polled_.back().revents != 0;
  ++status_.wakeups;
  if (timed_out) check_unexpected_messages();
  return moved;
}

void CollectiveQueue::check_may_send() const {
  if (abort_flag_.raised()) throw Fault{};  // The first fault has been recorded already.
  if (now_ns() > status_.lease_end_ns) throw Fault{"lease", "this worker's lease ran out", options_.rank};
}

// Looks for messages that reveal a divergence. Workers that have diverged may each wait for a peer that is not sending
// to them. One of them then has an unread message from a collective that it is not in and will never reach.
void CollectiveQueue::check_unexpected_messages() {
  const Header& oldest = pending_.front().header();
  for (const auto& [peer, channel] : channels_) {
    if (std::ranges::any_of(pending_, [&](const PendingCollective& collective) { return collective.is_reading(peer); }))
      continue;
    ConstBytes waiting;
    try {
      waiting = channel->peek(sizeof(Header));
    } catch (const Fault&) {
      continue;  // A peer that has gone is a fault only once we need it.
    }
    if (waiting.empty()) continue;
    Header found, expected = oldest;
    std::memcpy(&found, waiting.data(), sizeof found);
    expected.sender = peer;
    // A half has no place in the order of the collectives. Its own receive checks it.
    if (found.is_intact() && (found.sequence == 0 || oldest.sequence == 0)) continue;
    bool same_call = found.key == oldest.key && found.site == oldest.site;
    auto order = std::pair(found.invocation, found.sequence) <=> std::pair(oldest.invocation, oldest.sequence);
    if (!found.is_intact() || order < 0 || (order == 0 && !same_call)) {
      throw unexpected_header(expected, found, options_.rank);
    }
  }
}

Progress CollectiveQueue::progress() const {
  int peer = waiting_for_;
  return {sequence_, site_, peer == kNobody ? std::nullopt : std::optional(peer), waiting_since_ns_};
}

}  // namespace meshcut
