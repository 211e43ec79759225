// The planning problem as the solver sees it. These types mirror those of planner/problem.py and rules/factors.py,
// which explain nodes, ports, edges and slots.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cost.h"

namespace meshcut::solver {

// A slot is something that a strategy can give sub-axes to: a factor of the rule, or a group of operands whose partial
// sums may pass through the operation.
struct Slot {
  std::int64_t size;                         // The factor's size, or 0 for a group of operands.
  std::optional<std::vector<int>> required;  // The sub-axes that a constraint puts here, if there is one.
  // For each number of shards, the fraction of its operands that the operation itself sends. Infinity forbids the
  // split.
  std::map<std::int64_t, double> comm_fraction;
  bool is_overlapped;  // Whether that travels beside arithmetic, so that it costs no rounds.

  auto operator<=>(const Slot&) const = default;
};

// A port is one operand or result of a node.
struct Port {
  ArrayType type;
  Slots dims;                // The slots whose sub-axes split each dimension.
  std::vector<int> partial;  // The slots whose sub-axes leave the array partial.
  int reduce_op;
  bool is_operand;

  auto operator<=>(const Port&) const = default;
};

struct Node {
  std::vector<Slot> slots;
  Slots compound_dims;  // Dimensions made of several factors, which must be split from major to minor.
  std::vector<Port> ports;
  double trips;
  double work_s;  // The time that the node's arithmetic would take unsplit, over all its trips.
};

// How much of a reshard's time the step waits for. planner/exposure.py says which edges are of which kind.
enum class Exposure {
  kFull,
  kBucketed,  // It shares its rounds with other reshards.
  kHidden,    // It also travels beside arithmetic.
  kStreamed,  // It is hidden if neither end splits the leading dimension, and otherwise bucketed.
};
constexpr int kExposures = 4;

// An edge is one use of a value. It costs a reshard if its two ports have different shardings.
struct Edge {
  int producer, producer_port, consumer, consumer_port;
  double trips;
  Exposure exposure;
};

// The charge for a reshard that needs an unusual group of devices. planner/groups.py explains it.
struct GroupCharge {
  std::vector<SubAxisSet> units;  // A usual group has all the sub-axes of each of these, or none.
  double seconds = 0;
};

struct Model {
  Network network;
  Network bucketed, hidden;  // The same mesh, with only the part of each link's costs that such a reshard exposes.
  Slots axes;  // The sub-axes of each mesh axis.
  std::vector<Node> nodes;
  std::vector<Edge> edges;
  GroupCharge group_charge;

  const Network& network_for(Exposure exposure, bool splits_rows) const {
    if (exposure == Exposure::kFull) return network;
    return exposure == Exposure::kBucketed || (exposure == Exposure::kStreamed && splits_rows) ? bucketed : hidden;
  }
};

// Prices are the seconds charged for each byte of a block: for reading or writing it, and for the memory that it takes.
struct Prices {
  std::vector<std::vector<double>> ports;  // Indexed by node and port.
  std::vector<double> copies;  // Indexed by edge. It applies to the consumer's block, if that is a resharded copy.
};

using Choice = std::vector<Assignment>;  // One strategy for each node.

// Returns the sharding that `strategy` gives the array at `port`.
inline Sharding sharding_of(const Port& port, const Assignment& strategy) {
  Sharding sharding;
  for (int dim = 0; dim < port.type.rank(); ++dim)
    for (int slot : port.dims[dim])
      for (auto entry : strategy.in(slot)) sharding.slots.append(dim, entry.sub_axis);
  SubAxisSet partial = 0;
  for (int slot : port.partial) partial |= strategy.sub_axes_in(slot);
  for (int sub_axis = 0; partial >> sub_axis; ++sub_axis)
    if (partial & bit(sub_axis)) sharding.slots.append(port.type.rank(), sub_axis);
  sharding.reduce_op = partial ? port.reduce_op : 0;
  return sharding;
}

}  // namespace meshcut::solver
