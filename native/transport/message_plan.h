// A message plan is one device's part in a collective: in each round, what it sends to which peer and where it puts
// what arrives. backends/native/transport/message_plan.py computes it, and has an example.
#pragma once

#include <map>
#include <variant>
#include <vector>

#include "reduce.h"
#include "regions.h"

namespace meshcut {

// One operand of a reduction. It comes from the peer with this rank, or from these regions of local memory.
using Term = std::variant<int, Regions>;

// Fills `destination` by reducing the terms from left to right, or by copying if there is only one.
struct Receive {
  Regions destination;
  // At most one term is local.
  std::vector<Term> terms;
  size_t itemsize;
  // This is not used if there is only one term.
  ReduceFunction reduce;
};

// The messages of one round, at most one in each direction for each peer. The maps are keyed by the peer's rank.
struct Round {
  struct Incoming {
    size_t bytes = 0;
    // The indices of the receives that the message feeds, in order.
    std::vector<size_t> receives;
  };

  std::map<int, Regions> outgoing;
  std::map<int, Incoming> incoming;
  std::vector<Receive> receives;
};

// The rounds of one collective, and the sizes of the buffers that they refer to.
class MessagePlan {
 public:
  MessagePlan(std::vector<size_t> buffer_bytes, std::vector<size_t> padded, std::byte padding, size_t rounds);

  // These add to a round. Each throws std::invalid_argument for anything that would reach outside the buffers.
  void send(size_t round, int peer, const Regions& regions);
  void receive(size_t round, Receive receive);

  // Returns whether a call's buffers have the sizes that the plan was made for.
  bool accepts(Buffers buffers) const;
  // Fills the destinations that have padding, which no message will write.
  void fill_padding(Buffers buffers) const;
  const std::vector<Round>& rounds() const { return rounds_; }

 private:
  std::vector<size_t> buffer_bytes_;
  std::vector<size_t> padded_;
  std::byte padding_;
  std::vector<Round> rounds_;
};

}  // namespace meshcut
