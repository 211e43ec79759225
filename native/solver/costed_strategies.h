// Computes what strategies and reshards cost, apart from the prices of their bytes. Moves ask for the same ones again
// and again, so all answers are cached. They depend only on the model, so one cache serves any number of searches.
#pragma once

#include <deque>
#include <functional>
#include <memory_resource>
#include <unordered_map>

#include "flat_map.h"
#include "model.h"
#include "moves.h"

namespace meshcut::solver {

// A valid strategy for the nodes of one kind, with the parts of its cost that are the same for all of them.
struct CostedStrategy {
  Assignment strategy;
  int number = 0;                   // Its position among all the strategies that one cache holds.
  std::vector<int> arrays;          // For each port, a number that stands for its type and sharding.
  std::vector<double> block_bytes;  // For each port, the size of its block.
  double fraction_of_work = 1;      // The fraction of the node's arithmetic that the busiest device does.
  double own_traffic_s = 0;         // The time of the operation's own communication, such as halos, in one trip.
  double tie_break_s = 0;           // A negligible cost that makes simpler strategies win ties.
};

using Options = std::span<const CostedStrategy* const>;
using CandidatesFor = std::function<Candidates(int node, const Assignment& now)>;

// Numbers the nodes so that two have the same kind if they differ only in their trips and their amount of work.
std::vector<int> kinds_of(const std::vector<Node>& nodes);

// The cache. It is not thread-safe, so each thread uses its own.
class Costs {
 public:
  Costs(const Model& model, const std::vector<int>& kinds);

  // Returns the strategy in its valid form with its cost, or null if the node cannot have it.
  const CostedStrategy* costed(int node, const Assignment& strategy);

  // Returns a number that stands for a move, given any list of numbers that tells it from the others.
  int move_number(const std::vector<int>& move) { return moves_.try_emplace(move, moves_.size()).first->second; }

  // Returns `now` and then its valid candidates, each once. The result lasts until the next call.
  Options options(int node, const CostedStrategy& now, const Candidates& candidates);

  // Returns the same for a move whose candidates follow from the node's kind and strategy alone, and remembers it.
  Options options(int node, const CostedStrategy& now, int move, const CandidatesFor& candidates_for);

  double node_seconds(int index, const CostedStrategy& costed, const Prices& prices) const {
    const Node& node = model_.nodes[index];
    double seconds = costed.tie_break_s;
    for (std::size_t port = 0; port < node.ports.size(); ++port)
      seconds += costed.block_bytes[port] * prices.ports[index][port];
    return seconds + node.trips * costed.own_traffic_s + node.work_s * costed.fraction_of_work;
  }

  // Returns the time of an edge's reshards between two of the arrays that CostedStrategy::arrays numbers.
  double reshard_seconds(const Edge& edge, int from, int to) {
    const ReshardCost cost = reshards_[static_cast<int>(edge.exposure)].get(from, to, [&] {
      const Sharding &source = arrays_[from].sharding, &destination = arrays_[to].sharding;
      const bool splits_rows = source.slots.sub_axes_in(0) | destination.slots.sub_axes_in(0);
      const Network& network = model_.network_for(edge.exposure, splits_rows);
      const ArrayType& type = *arrays_[from].type;
      const auto& [units, charge_s] = model_.group_charge;
      const bool is_charged = charge_s > 0 && needs_unusual_group(network, type, source, destination, units);
      return ReshardCost{solver::reshard_seconds(network, type, source, destination), is_charged ? charge_s : 0};
    });
    return edge.trips * cost.each_trip_s + cost.once_s;
  }

  double reshard_seconds(int edge, const CostedStrategy& producer, const CostedStrategy& consumer);
  double copy_bytes(int edge, const CostedStrategy& producer, const CostedStrategy& consumer) const;

 private:
  struct Array {
    const ArrayType* type;
    Sharding sharding;
    double block_bytes;
  };
  struct ReshardCost {
    double each_trip_s, once_s;
  };
  struct Hash {
    std::size_t operator()(const Assignment& strategy) const { return strategy.hash(); }
    std::size_t operator()(const Sharding& sharding) const { return sharding.slots.hash() + sharding.reduce_op; }
  };

  CostedStrategy evaluate(const Node& node, const Assignment& strategy);
  int array_number(const ArrayType& type, const Sharding& sharding);
  double own_traffic_seconds(const Node& node, const CostedStrategy& costed, int slot) const;

  const Model& model_;
  const std::vector<int>& kinds_;
  std::pmr::monotonic_buffer_resource memory_;  // Holds the hash tables' entries close together.
  std::deque<CostedStrategy> strategies_;
  std::pmr::vector<std::pmr::unordered_map<Assignment, const CostedStrategy*, Hash>> by_kind_;
  std::vector<Array> arrays_;
  std::pmr::map<ArrayType, std::pmr::unordered_map<Sharding, int, Hash>> array_numbers_;
  FlatMap<ReshardCost> reshards_[kExposures];  // By the numbers of the two arrays.
  std::map<std::vector<int>, int> moves_;
  FlatMap<Options> options_;  // By the numbers of the strategy and the move.
  std::vector<const CostedStrategy*> latest_options_;
};

}  // namespace meshcut::solver
