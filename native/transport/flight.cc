#include "flight.h"

#include <algorithm>
#include <ranges>

namespace meshcut {

void Flight::prepare(const Schedule& schedule, Buffers buffers, const Header& stamp, const Channels& channels) {
  schedule_ = &schedule;
  channels_ = &channels;
  buffers_ = buffers;
  stamp_ = stamp;
  stamp_.round = 0;
  in_round_ = has_landed_ = false;
  unsettled_.reset();
}

bool Flight::advance(const IsFree& is_free) {
  if (has_landed_) return false;
  if (stamp_.round == schedule_->rounds().size()) return settle();
  const Round& round = schedule_->rounds()[stamp_.round];
  if (!in_round_) {
    if (stamp_.round == 0) schedule_->fill_padding(buffers_);
    exchange_.start(round, buffers_, stamp_, *channels_);
    in_round_ = true;
  }
  if (!exchange_.done()) return exchange_.advance(is_free);
  for (const auto& [peer, regions] : round.outgoing) sent_bytes_ += regions.bytes();
  in_round_ = false;
  ++stamp_.round;
  return true;
}

// No round overwrites what an earlier one sent, so peers may go on reading our memory until the collective ends.
bool Flight::settle() {
  for (const Round& round : schedule_->rounds()) {
    for (const auto& [peer, regions] : round.outgoing) {
      unsettled_ = {channels_->at(peer).get(), Need::kRoom};
      if (!unsettled_->channel->settled()) return false;
    }
  }
  unsettled_.reset();
  return has_landed_ = true;
}

std::span<const Blocker> Flight::blockers() const {
  if (unsettled_) return {&*unsettled_, 1};
  return in_round_ ? exchange_.blockers() : std::span<const Blocker>();
}

bool Flight::needs(int peer, Need need) const {
  auto uses_it = [&](const Round& round) {
    return need == Need::kData ? round.incoming.contains(peer) : round.outgoing.contains(peer);
  };
  auto to_come = schedule_->rounds() | std::views::drop(stamp_.round + in_round_);
  return (in_round_ && exchange_.needs(peer, need)) || std::ranges::any_of(to_come, uses_it);
}

}  // namespace meshcut
