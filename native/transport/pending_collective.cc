#include "pending_collective.h"

#include <algorithm>
#include <ranges>

namespace meshcut {

void PendingCollective::prepare(const MessagePlan& plan, Buffers buffers, const Header& header,
                                const Channels& channels, Half half) {
  half_ = half;
  plan_ = &plan;
  channels_ = &channels;
  buffers_ = buffers;
  header_ = header;
  header_.round = 0;
  in_round_ = is_complete_ = false;
  unreleased_.reset();
}

bool PendingCollective::advance(const IsFree& is_free) {
  if (is_complete_) return false;
  if (header_.round == plan_->rounds().size()) return wait_for_release();
  const Half half = header_.round == 0 ? half_ : Half::kBoth;
  const Round& round = plan_->rounds()[header_.round];
  if (!in_round_) {
    if (header_.round == 0 && half != Half::kSend) plan_->fill_padding(buffers_);
    round_.start(round, buffers_, header_, *channels_, half);
    in_round_ = true;
  }
  if (!round_.done()) return round_.advance(is_free);
  for (const auto& [peer, regions] : round.outgoing) sent_bytes_ += half == Half::kReceive ? 0 : regions.bytes();
  in_round_ = false;
  header_.round = half == Half::kSend ? plan_->rounds().size() : header_.round + 1;
  return true;
}

// Completes the collective once every peer has read its zero-copy messages. No round overwrites what an earlier one
// sent, so this need not be checked sooner.
bool PendingCollective::wait_for_release() {
  for (const Round& round : plan_->rounds()) {
    for (const auto& [peer, regions] : round.outgoing) {
      unreleased_ = {channels_->at(peer).get(), Need::kRoom};
      if (!unreleased_->channel->is_released()) return false;
    }
  }
  unreleased_.reset();
  return is_complete_ = true;
}

std::span<const Blocker> PendingCollective::blockers() const {
  if (unreleased_) return {&*unreleased_, 1};
  return in_round_ ? round_.blockers() : std::span<const Blocker>();
}

bool PendingCollective::needs(int peer, Need need) const {
  auto uses_it = [&](const Round& round) {
    return need == Need::kData ? round.incoming.contains(peer) : round.outgoing.contains(peer);
  };
  auto to_come = plan_->rounds() | std::views::drop(header_.round + in_round_);
  return (in_round_ && round_.needs(peer, need)) || std::ranges::any_of(to_come, uses_it);
}

}  // namespace meshcut
