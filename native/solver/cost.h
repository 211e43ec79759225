// The cost model of communication. It predicts the seconds that resharding an array takes, from the bytes that cross
// each kind of link and the number of rounds of messages. labels.cc restates it, so change the two together.
#pragma once

#include <cstdint>
#include <vector>

#include "assignment.h"

namespace meshcut::solver {

// An all-to-all sends one message to every member. Each costs this fraction of a round's latency.
constexpr double kMessageFractionOfRound = 0.1;

// Devices meet once for any collective, and then go through its sub-axes about three to a round.
inline double rounds(int sub_axes) { return sub_axes ? 1 + sub_axes / 3.0 : 0; }

struct Link {
  double bytes_per_s;
  double latency_s;
};

// One axis of a grid of chips, in which each chip has a link only to its two neighbours.
struct TorusAxis {
  SubAxisSet sub_axes;
  bool wraps;  // Whether its two ends are linked too.
};

// The mesh, and the links between its devices.
struct Network {
  std::vector<int> sub_axis_sizes;
  SubAxisSet inside_sub_axes;  // Devices that differ only along these share a machine.
  Link inside;
  Link between;
  // Whether the devices of a machine share the fetching of data that they all need. Meshcut's transport for CPUs does.
  // An accelerator's collectives share only within a group.
  bool shares_fetches;
  std::vector<TorusAxis> torus;  // Empty if a switch joins the devices of a machine. Otherwise `inside` is one link.

  std::int64_t num_shards(SubAxisSet sub_axes) const;
};

// The reductions are numbered as in planner/cost.py, where the sum and the product come first.
constexpr int kArithmeticReduceOps = 2;

struct ArrayType {
  std::vector<std::int64_t> shape;
  int item_bytes;
  int term_bytes;  // The size of an element while the array is a partial sum or product. Narrow floats are wider then.

  // Returns how many times as large the terms of a partial array are as its complete elements.
  double widening(int reduce_op) const {
    return reduce_op < kArithmeticReduceOps ? static_cast<double>(term_bytes) / item_bytes : 1;
  }
  int rank() const { return static_cast<int>(shape.size()); }
  auto operator<=>(const ArrayType&) const = default;
};

// A sharding has one slot for each dimension, and then one for the sub-axes over which the array is partial.
struct Sharding {
  Assignment slots;
  int reduce_op = 0;

  bool operator==(const Sharding&) const = default;
};

double block_bytes(const Network& network, const ArrayType& type, const Sharding& sharding);

// Returns whether a reshard needs a group of devices that has only some of the sub-axes of one of the `units`.
bool needs_unusual_group(const Network& network, const ArrayType& type, const Sharding& from, const Sharding& to,
                         const std::vector<SubAxisSet>& units);

// Returns the time of one direct transfer.
double transfer_seconds(const Network& network, const ArrayType& type, const Sharding& from, const Sharding& to);

// Estimates the time of the best sequence of transfers (planner/reshard.py), without searching for it.
double reshard_seconds(const Network& network, const ArrayType& type, const Sharding& from, const Sharding& to);

}  // namespace meshcut::solver
