// The planning problem as the search sees it. planner/problem.py explains sites and edges.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cost.h"

namespace meshcut::solver {

// A factor of a rule, or a group of operands whose sum may be left for later (which has size 0 here).
struct Slot {
  std::int64_t size;
  std::optional<std::vector<int>> pinned;
  std::map<std::int64_t, double> moved;  // by ways: the share of its operands that the operation sends; may be infinite
};

struct Port {
  ArrayType type;
  Slots dims;  // the slots behind each dimension
  std::vector<int> partial;
  int combiner;
  bool is_operand;
};

struct Site {
  std::vector<Slot> slots;
  Slots products;  // dimensions whose slots must fill up in order
  std::vector<Port> ports;
  double trips;
  double arithmetic_s;  // on one device, over all trips
};

struct Edge {
  int producer, producer_port, consumer, consumer_port;
  double trips;
};

struct Model {
  Hardware hardware;
  Slots axes;  // the parts of each mesh axis
  std::vector<Site> sites;
  std::vector<Edge> edges;
};

// Seconds charged for each byte of a block: for reading or writing it, and for the memory that it takes.
struct Prices {
  std::vector<std::vector<double>> ports;  // by site and port
  std::vector<double> copies;              // by edge; for the consumer's block, if it differs from the producer's
};

using Solution = std::vector<Assignment>;  // a strategy for each site

inline Sharding sharding_of(const Port& port, const Assignment& strategy) {
  Sharding sharding;
  for (int dim = 0; dim < port.type.rank(); ++dim)
    for (int slot : port.dims[dim])
      for (auto entry : strategy.in(slot)) sharding.slots.append(dim, entry.part);
  PartSet partial = 0;
  for (int slot : port.partial) partial |= strategy.parts_in(slot);
  for (int part = 0; partial >> part; ++part)
    if (partial & bit(part)) sharding.slots.append(port.type.rank(), part);
  sharding.combiner = partial ? port.combiner : 0;
  return sharding;
}

}  // namespace meshcut::solver
