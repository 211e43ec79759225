#include "lane.h"

#include <sched.h>

#include <algorithm>
#include <cstring>
#include <utility>

#if defined(__x86_64__)
#include <xmmintrin.h>
#endif

namespace meshcut {
namespace {

constexpr int kBeatMs = 250;
constexpr int64_t kOfferAfterNs = 50'000;  // Shorter waits are for a peer that is in the same collective.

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

Lane::Lane(LaneOptions options, Channels channels, Alarm& alarm, Status& status)
    : options_(options), channels_(std::move(channels)), alarm_(alarm), status_(status), stamp_{} {
  stamp_.sender = options.rank;
  stamp_.identity = options.identity;
}

bool Lane::run(const Schedule& schedule, Call call, Buffers buffers) {
  std::lock_guard lock(running_);
  if (alarm_.raised()) return false;
  [[maybe_unused]] FlushSubnormals flush;
  ++sequence_;
  ++stamp_.sequence;
  stamp_.key = call.key;
  stamp_.site = site_ = call.site;
  span_ = {call.site, options_.background, now_ns(), 0, 0, std::nullopt};
  longest_wait_ns_ = 0;
  try {
    run_rounds(schedule, buffers);
    settle(schedule);
  } catch (Fault& fault) {
    alarm_.raise(std::move(fault));
    for (const auto& [peer, channel] : channels_) channel->withdraw();
    waiting_for_ = kNobody;
    return false;
  }
  span_.end_ns = now_ns();
  if (!options_.background) {
    status_.stalled_ns += span_.waited_ns;
    if (status_.cores) status_.cores->hold(span_.end_ns);
  }
  status_.spans.add(span_);
  return true;
}

void Lane::next_invocation() {
  std::lock_guard lock(running_);
  ++stamp_.invocation;
  stamp_.sequence = 0;
}

void Lane::run_rounds(const Schedule& schedule, Buffers buffers) {
  schedule.fill_padding(buffers);
  stamp_.round = 0;
  for (const Round& round : schedule.rounds()) {
    exchange_.start(round, buffers, stamp_, channels_);
    auto attempt = [&] {
      check_may_send();
      return exchange_.advance();
    };
    while (!exchange_.done()) {
      if (!attempt()) wait(attempt, [&] { return exchange_.blockers(); });
    }
    for (const auto& [peer, regions] : round.outgoing) status_.sent_bytes += regions.bytes();
    ++stamp_.round;
  }
}

// No round overwrites what an earlier one sent, so peers may go on reading our memory until the collective ends.
void Lane::settle(const Schedule& schedule) {
  for (const Round& round : schedule.rounds()) {
    for (const auto& [peer, regions] : round.outgoing) {
      Blocker blocker{channels_.at(peer).get(), Need::kRoom};
      auto attempt = [&] {
        check_may_send();
        return blocker.channel->settled();
      };
      if (!blocker.channel->settled()) wait(attempt, [&] { return std::span<const Blocker>(&blocker, 1); });
    }
  }
}

// Returns once `attempt` succeeds. Yielding makes the spin harmless where workers outnumber cores.
template <typename Attempt, typename Blockers>
void Lane::wait(Attempt attempt, Blockers blockers) {
  int64_t start_ns = waiting_since_ns_ = now_ns();
  bool spin = std::ranges::all_of(blockers(), [](Blocker blocker) { return blocker.channel->worth_spinning(); });
  Cores* cores = options_.background ? nullptr : status_.cores;
  std::optional<Cores::Offer> offer;
  int peer = kNobody;
  for (bool moved = false; !moved;) {
    waiting_for_ = peer = blockers().front().channel->peer();
    const int64_t so_far_ns = now_ns() - start_ns;
    if (cores && !offer && (!spin || so_far_ns >= kOfferAfterNs)) offer.emplace(*cores);
    if (spin && so_far_ns < options_.spin_ns) {
      sched_yield();
      moved = attempt();
    } else {
      moved = sleep(attempt, blockers()) || attempt();
    }
  }
  waiting_for_ = kNobody;
  int64_t waited_ns = now_ns() - start_ns;
  span_.waited_ns += waited_ns;
  if (waited_ns > longest_wait_ns_) {
    longest_wait_ns_ = waited_ns;
    span_.waited_for = peer;
  }
}

// Returns true if it did not have to sleep after all.
template <typename Attempt>
bool Lane::sleep(Attempt attempt, std::span<const Blocker> blockers) {
  sleeping_on_.assign(blockers.begin(), blockers.end());
  polled_.clear();
  for (Blocker blocker : sleeping_on_) polled_.push_back(blocker.channel->prepare_wait(blocker.need));
  polled_.push_back({alarm_.fd(), POLLIN, 0});
  bool moved = attempt();
  bool timed_out = !moved && poll(polled_.data(), polled_.size(), kBeatMs) == 0;
  for (size_t i = 0; i < sleeping_on_.size(); ++i) sleeping_on_[i].channel->end_wait(polled_[i].revents);
  ++status_.beats;
  if (timed_out) check_unexpected_messages();
  return moved;
}

void Lane::check_may_send() const {
  if (alarm_.raised()) throw Fault{};  // The first fault has been recorded already.
  if (now_ns() > status_.lease_end_ns) throw Fault{"lease", "this worker's lease ran out", options_.rank};
}

// Workers that have diverged may each wait for a peer that is not sending to them. Then someone has mail
// from a collective that it is not in and will never reach.
void Lane::check_unexpected_messages() {
  for (const auto& [peer, channel] : channels_) {
    if (exchange_.expects(peer)) continue;
    ConstBytes mail;
    try {
      mail = channel->peek(sizeof(Header));
    } catch (const Fault&) {
      continue;  // A peer that has gone is a fault only once we need it.
    }
    if (mail.empty()) continue;
    Header found, expected = stamp_;
    std::memcpy(&found, mail.data(), sizeof found);
    expected.sender = peer;
    bool same_call = found.key == stamp_.key && found.site == stamp_.site;
    auto order = std::pair(found.invocation, found.sequence) <=> std::pair(stamp_.invocation, stamp_.sequence);
    if (order < 0 || (order == 0 && !same_call)) {
      throw Fault{"diverged", describe_difference(expected, found, options_.rank), peer};
    }
  }
}

Progress Lane::progress() const {
  int peer = waiting_for_;
  return {sequence_, site_, peer == kNobody ? std::nullopt : std::optional(peer), waiting_since_ns_};
}

}  // namespace meshcut
