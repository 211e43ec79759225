// One device's part in a collective, as backends/cpu/transport/message_plan.py works it out.
#pragma once

#include <map>
#include <variant>
#include <vector>

#include "combine.h"
#include "regions.h"

namespace meshcut {

// Comes from a peer, named by its rank, or from local memory.
using Term = std::variant<int, Regions>;

struct Receive {
  Regions target;
  std::vector<Term> terms;  // At most one is local.
  size_t itemsize;
  Combine combine;  // Not used for a single term.
};

struct Round {
  struct Incoming {
    size_t bytes = 0;
    std::vector<size_t> receives;  // That the message feeds, in order.
  };

  std::map<int, Regions> outgoing;  // By peer.
  std::map<int, Incoming> incoming;
  std::vector<Receive> receives;
};

class Schedule {
 public:
  Schedule(std::vector<size_t> buffer_bytes, std::vector<size_t> padded, std::byte padding, size_t rounds);

  // Each throws std::invalid_argument for anything that would reach outside the buffers.
  void send(size_t round, int peer, const Regions& regions);
  void receive(size_t round, Receive receive);

  bool accepts(Buffers buffers) const;
  void fill_padding(Buffers buffers) const;
  const std::vector<Round>& rounds() const { return rounds_; }

 private:
  std::vector<size_t> buffer_bytes_;
  std::vector<size_t> padded_;
  std::byte padding_;
  std::vector<Round> rounds_;
};

}  // namespace meshcut
