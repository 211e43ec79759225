#include "pending_round.h"

#include <algorithm>

namespace meshcut {
namespace {

// A local copy proceeds in slices of this size, and the channels are polled in between.
constexpr size_t kLocalSliceBytes = 256 * 1024;
// Runs shorter than this are gathered into a tile before they are reduced.
constexpr size_t kShortRunBytes = 256;
constexpr size_t kTileBytes = 8 * 1024;

constexpr auto peer_of = [](const auto& message) { return message.channel->peer(); };

// Returns the unfinished message of a peer, or null if there is none.
template <typename Messages>
auto* unfinished(Messages& messages, int peer) {
  auto found = std::ranges::lower_bound(messages, peer, {}, peer_of);
  return found != messages.end() && found->channel->peer() == peer && !found->finished ? &*found : nullptr;
}

}  // namespace

void PendingRound::start(const Round& round, Buffers buffers, const Header& header, const Channels& channels,
                         Half half) {
  static const Round& nothing = *new Round;
  const Round &sent = half == Half::kReceive ? nothing : round, &received = half == Half::kSend ? nothing : round;
  round_ = &round;
  header_ = header;
  outgoing_.resize(sent.outgoing.size());
  incoming_.resize(received.incoming.size());
  receive_cursors_.clear();
  local_copies_.clear();

  auto outgoing = outgoing_.begin();
  for (const auto& [peer, regions] : sent.outgoing) {
    open(*outgoing, channels, peer, regions.bytes());
    (outgoing++)->payload = Cursor(regions, buffers);
  }
  auto incoming = incoming_.begin();
  for (const auto& [peer, message] : received.incoming) {
    open(*incoming, channels, peer, message.bytes);
    incoming->header_checked = false;
    (incoming++)->receives = message.receives;
  }
  for (const Receive& receive : received.receives) {
    ReceiveCursors& cursors = receive_cursors_.emplace_back(Cursor(receive.destination, buffers), Cursor());
    for (const Term& term : receive.terms) {
      if (const Regions* local = std::get_if<Regions>(&term)) cursors.local = Cursor(*local, buffers);
    }
    if (receive.terms.size() == 1 && cursors.local.left() > 0) local_copies_.push_back(receive_cursors_.size() - 1);
  }
  unfinished_ = outgoing_.size() + incoming_.size() + local_copies_.size();
}

void PendingRound::open(Message& message, const Channels& channels, int peer, size_t payload_bytes) {
  auto channel = channels.find(peer);
  if (channel == channels.end()) throw Fault{"diverged", "there is no channel to rank " + std::to_string(peer), {}};
  message.channel = channel->second.get();
  message.header = header_;
  message.header.payload_bytes = payload_bytes;
  message.header = message.header.sealed();
  message.trailer = {};
  message.head = Cursor(std::as_writable_bytes(std::span(&message.header, 1)));
  message.tail = Cursor(std::as_writable_bytes(std::span(message.trailer)).first(trailer_bytes(payload_bytes)));
  message.has_turn = message.finished = false;
}

bool PendingRound::advance(const IsFree& is_free) {
  auto may_move = [&](Message& message, Need need) {
    message.has_turn = message.has_turn || is_free(message.channel->peer(), need);
    return message.has_turn && !message.finished;
  };
  blockers_.clear();
  bool moved = false;
  // Each device begins with the next rank up. If all began with the lowest, they would share that one's link at first,
  // and the highest one's link would stand idle until the end.
  const auto next_up = std::ranges::upper_bound(outgoing_, header_.sender, {}, peer_of);
  for (std::span<Outgoing> part : {std::span(next_up, outgoing_.end()), std::span(outgoing_.begin(), next_up)}) {
    for (Outgoing& message : part) moved |= may_move(message, Need::kRoom) && push(message);
  }
  for (Incoming& message : incoming_) moved |= may_move(message, Need::kData) && pull(message);
  // Nobody waits for a local copy, so it fills time in which we would be waiting ourselves.
  return moved || copy_local();
}

bool PendingRound::needs(int peer, Need need) const {
  return need == Need::kData ? unfinished(incoming_, peer) != nullptr : unfinished(outgoing_, peer) != nullptr;
}

bool PendingRound::is_reading(int peer) const {
  const Incoming* message = unfinished(incoming_, peer);
  return message && message->has_turn;
}

bool PendingRound::push(Outgoing& message) {
  size_t bytes = 0;
  for (Cursor* part : {&message.head, &message.payload, &message.tail}) {
    if (part == &message.tail && part->left() == part->size()) message.trailer = {message.channel->sent_checksum()};
    if (part->left() > 0) bytes += message.channel->write(*part);
    if (part->left() > 0) return bytes > 0 || blocked(message.channel, Need::kRoom);
  }
  if (!message.channel->flush()) return bytes > 0 || blocked(message.channel, Need::kRoom);
  finish(message);
  return true;
}

bool PendingRound::pull(Incoming& message) {
  Channel* channel = message.channel;
  if (!channel->is_intact()) throw corrupt_message(channel->peer(), header_.sender);
  if (!message.header_checked) {
    if (channel->read(message.head) == 0) return blocked(channel, Need::kData);
    if (message.head.left() > 0) return true;
    Header expected = header_;
    expected.sender = channel->peer();
    expected.payload_bytes = round_->incoming.at(channel->peer()).bytes;
    if (message.header != expected.sealed()) throw unexpected_header(expected, message.header, header_.sender);
    return message.header_checked = true;
  }
  if (!message.receives.empty()) return feed(message.receives.front(), message);
  return check_trailer(message);
}

bool PendingRound::check_trailer(Incoming& message) {
  Channel* channel = message.channel;
  if (message.tail.left() == message.tail.size()) message.expected_checksum = channel->received_checksum();
  if (channel->read(message.tail) == 0) return blocked(channel, Need::kData);
  if (message.tail.left() > 0) return true;
  if (message.trailer != Trailer{message.expected_checksum}) throw corrupt_message(channel->peer(), header_.sender);
  finish(message);
  return true;
}

bool PendingRound::feed(size_t index, Incoming& message) {
  const Receive& receive = round_->receives[index];
  Cursor& destination = receive_cursors_[index].destination;
  bool moved = receive.terms.size() > 1
                   ? reduce(index)
                   : message.channel->read(destination) > 0 || blocked(message.channel, Need::kData);
  if (destination.left() > 0) return moved;
  for (const Term& term : receive.terms) {
    if (const int* peer = std::get_if<int>(&term)) from(*peer).receives = from(*peer).receives.subspan(1);
  }
  return true;
}

bool PendingRound::reduce(size_t index) {
  const Receive& receive = round_->receives[index];
  auto& [destination, local] = receive_cursors_[index];
  size_t available = destination.left();
  const std::byte** local_term = nullptr;
  terms_.resize(receive.terms.size());
  for (size_t i = 0; i < terms_.size(); ++i) {
    const int* peer = std::get_if<int>(&receive.terms[i]);
    if (!peer) {
      local_term = &terms_[i];
      continue;
    }
    Incoming& message = from(*peer);
    // If this peer's message has not reached the receive yet, pull() reports why it is blocked.
    if (!message.header_checked || message.receives.front() != index) return false;
    ConstBytes arrived = message.channel->peek(receive.itemsize);
    if (arrived.empty()) return blocked(message.channel, Need::kData);
    terms_[i] = arrived.data();
    available = std::min(available, arrived.size() / receive.itemsize * receive.itemsize);
  }

  alignas(64) std::array<std::byte, kTileBytes> local_tile, destination_tile;
  for (size_t left = available; left > 0;) {
    bool tile_destination = destination.run().size() < kShortRunBytes;
    bool tile_local = local_term && local.run().size() < kShortRunBytes;
    size_t bytes = std::min(left, tile_destination ? kTileBytes : destination.run().size());
    if (local_term) {
      bytes = std::min(bytes, tile_local ? kTileBytes : local.run().size());
      *local_term = tile_local ? local_tile.data() : local.run().data();
      tile_local ? void(local.gather({local_tile.data(), bytes})) : local.advance(bytes);
    }
    receive.reduce(tile_destination ? destination_tile.data() : destination.run().data(), terms_, bytes);
    tile_destination ? void(destination.scatter({destination_tile.data(), bytes})) : destination.advance(bytes);
    for (const std::byte*& term : terms_) term += bytes;
    left -= bytes;
  }

  for (const Term& term : receive.terms) {
    if (const int* peer = std::get_if<int>(&term)) from(*peer).channel->consume(available);
  }
  return true;
}

bool PendingRound::copy_local() {
  if (local_copies_.empty()) return false;
  auto& [destination, local] = receive_cursors_[local_copies_.back()];
  for (size_t copied = 0; local.left() > 0 && copied < kLocalSliceBytes;) {
    size_t bytes = destination.scatter(local.run().first(std::min(local.run().size(), kLocalSliceBytes)));
    local.advance(bytes);
    copied += bytes;
  }
  if (local.left() == 0) {
    local_copies_.pop_back();
    --unfinished_;
  }
  return true;
}

PendingRound::Incoming& PendingRound::from(int peer) { return *unfinished(incoming_, peer); }

bool PendingRound::blocked(Channel* channel, Need need) {
  blockers_.push_back({channel, need});
  return false;
}

void PendingRound::finish(Message& message) {
  message.finished = true;
  --unfinished_;
}

}  // namespace meshcut
