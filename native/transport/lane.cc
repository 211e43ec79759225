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

void Lane::launch(const Schedule& schedule, Call call, Buffers buffers) {
  std::lock_guard lock(running_);
  ++sequence_;
  ++stamp_.sequence;
  stamp_.key = call.key;
  stamp_.site = call.site;
  if (spare_flights_.empty()) spare_flights_.emplace_back();
  spare_flights_.front().prepare(schedule, buffers, stamp_, channels_);
  flights_.splice(flights_.end(), spare_flights_, spare_flights_.begin());
  if (flights_.size() == 1) lead();
}

Lane::Outcome Lane::fly(int interrupt_fd) {
  std::lock_guard lock(running_);
  if (alarm_.raised()) return Outcome::kFailed;
  [[maybe_unused]] FlushSubnormals flush;
  try {
    while (!flights_.front().has_landed()) {
      if (!advance() && !wait(interrupt_fd)) return Outcome::kInterrupted;
    }
  } catch (Fault& fault) {
    alarm_.raise(std::move(fault));
    give_up();
    return Outcome::kFailed;
  }
  land();
  return Outcome::kLanded;
}

bool Lane::run(const Schedule& schedule, Call call, Buffers buffers) {
  launch(schedule, call, buffers);
  return fly() == Outcome::kLanded;
}

void Lane::next_invocation() {
  std::lock_guard lock(running_);
  ++stamp_.invocation;
  stamp_.sequence = 0;
}

void Lane::join() {
  std::lock_guard lock(running_);
  if (!flights_.empty()) give_up();
}

void Lane::lead() {
  site_ = flights_.front().stamp().site;
  span_ = {site_, options_.background, now_ns(), 0, 0, std::nullopt};
  longest_wait_ns_ = 0;
}

void Lane::land() {
  span_.end_ns = now_ns();
  if (!options_.background) {
    status_.stalled_ns += span_.waited_ns;
    if (status_.cores) status_.cores->hold(span_.end_ns);
  }
  status_.spans.add(span_);
  spare_flights_.splice(spare_flights_.begin(), flights_, flights_.begin());
  if (!flights_.empty()) lead();
}

void Lane::give_up() {
  for (const auto& [peer, channel] : channels_) channel->withdraw();
  waiting_for_ = kNobody;
}

// Returns whether anything moved. If not, `blockers_` says why.
bool Lane::advance() {
  bool moved = false;
  blockers_.clear();
  for (auto flight = flights_.begin(); flight != flights_.end(); ++flight) {
    auto is_free = [this, flight](int peer, Need need) {
      auto needs_it = [&](const Flight& earlier) { return earlier.needs(peer, need); };
      return std::none_of(std::reverse_iterator(flight), flights_.rend(), needs_it);
    };
    check_may_send();
    moved |= flight->advance(is_free);
    if (size_t bytes = flight->take_sent_bytes()) status_.sent_bytes += bytes;
    std::ranges::copy(flight->blockers(), std::back_inserter(blockers_));
  }
  return moved;
}

// Returns true once something has moved. Yielding makes the spin harmless where workers outnumber cores.
bool Lane::wait(int interrupt_fd) {
  int64_t start_ns = waiting_since_ns_ = now_ns();
  bool spin = std::ranges::all_of(blockers_, [](Blocker blocker) { return blocker.channel->worth_spinning(); });
  Cores* cores = options_.background ? nullptr : status_.cores;
  std::optional<Cores::Offer> offer;
  int peer = kNobody;
  bool moved = false;
  for (bool interrupted = false; !moved && !interrupted;) {
    waiting_for_ = peer = blockers_.front().channel->peer();
    const int64_t so_far_ns = now_ns() - start_ns;
    if (cores && !offer && (!spin || so_far_ns >= kOfferAfterNs)) offer.emplace(*cores);
    if (spin && so_far_ns < options_.spin_ns) {
      sched_yield();
      moved = advance();
    } else {
      moved = sleep(interrupt_fd, interrupted) || advance();
    }
  }
  waiting_for_ = kNobody;
  int64_t waited_ns = now_ns() - start_ns;
  span_.waited_ns += waited_ns;
  if (waited_ns > longest_wait_ns_) {
    longest_wait_ns_ = waited_ns;
    span_.waited_for = peer;
  }
  return moved;
}

// Returns true if it did not have to sleep after all.
bool Lane::sleep(int interrupt_fd, bool& interrupted) {
  sleeping_on_ = blockers_;
  polled_.clear();
  for (Blocker blocker : sleeping_on_) polled_.push_back(blocker.channel->prepare_wait(blocker.need));
  polled_.push_back({alarm_.fd(), POLLIN, 0});
  polled_.push_back({interrupt_fd, POLLIN, 0});
  bool moved = advance();
  bool timed_out = !moved && poll(polled_.data(), polled_.size(), kBeatMs) == 0;
  for (size_t i = 0; i < sleeping_on_.size(); ++i) sleeping_on_[i].channel->end_wait(polled_[i].revents);
  interrupted = polled_.back().revents != 0;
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
  const Header& oldest = flights_.front().stamp();
  for (const auto& [peer, channel] : channels_) {
    if (std::ranges::any_of(flights_, [&](const Flight& flight) { return flight.is_reading(peer); })) continue;
    ConstBytes mail;
    try {
      mail = channel->peek(sizeof(Header));
    } catch (const Fault&) {
      continue;  // A peer that has gone is a fault only once we need it.
    }
    if (mail.empty()) continue;
    Header found, expected = oldest;
    std::memcpy(&found, mail.data(), sizeof found);
    expected.sender = peer;
    bool same_call = found.key == oldest.key && found.site == oldest.site;
    auto order = std::pair(found.invocation, found.sequence) <=> std::pair(oldest.invocation, oldest.sequence);
    if (!found.is_intact() || order < 0 || (order == 0 && !same_call)) {
      throw unexpected_header(expected, found, options_.rank);
    }
  }
}

Progress Lane::progress() const {
  int peer = waiting_for_;
  return {sequence_, site_, peer == kNobody ? std::nullopt : std::optional(peer), waiting_since_ns_};
}

}  // namespace meshcut
