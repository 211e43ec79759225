// Computes what strategies and reshards cost at given prices. Moves ask for the same ones again and again, so all
// answers are cached.
#pragma once

#include <deque>
#include <unordered_map>

#include "model.h"

namespace meshcut::solver {

// One strategy of one node, with its cost.
struct CostedStrategy {
  Assignment strategy;
  double seconds;
  std::vector<int> arrays;  // For each port, a number that stands for its type and sharding.
};

class Costs {
 public:
  Costs(const Model& model, const Prices& prices);

  // Returns the strategy in its valid form with its cost, or null if the node cannot have it.
  const CostedStrategy* costed(int node, const Assignment& strategy);

  double reshard_seconds(int edge, const CostedStrategy& producer, const CostedStrategy& consumer);
  double copy_bytes(int edge, const CostedStrategy& producer, const CostedStrategy& consumer) const;
  double copy_seconds(int edge, const CostedStrategy& producer, const CostedStrategy& consumer) const {
    return copy_bytes(edge, producer, consumer) * prices_.copies[edge];
  }
  double block_bytes(int array) const { return arrays_[array].block_bytes; }

 private:
  struct Array {
    const ArrayType* type;
    Sharding sharding;
    double block_bytes;
  };
  struct Hash {
    std::size_t operator()(const Assignment& strategy) const { return strategy.hash(); }
    std::size_t operator()(const Sharding& sharding) const { return sharding.slots.hash() + sharding.reduce_op; }
  };
  using ArrayNumbers = std::unordered_map<Sharding, int, Hash>;

  CostedStrategy evaluate(int node, const Assignment& strategy);
  double own_traffic_seconds(const Node& node, const CostedStrategy& costed, int slot) const;

  const Model& model_;
  const Prices& prices_;
  std::deque<CostedStrategy> strategies_;
  std::vector<std::unordered_map<Assignment, const CostedStrategy*, Hash>> by_node_;
  std::vector<Array> arrays_;
  std::map<ArrayType, ArrayNumbers> array_numbers_;
  std::vector<std::unordered_map<int, double>> reshards_;  // Seconds, by the numbers of the two arrays.
};

}  // namespace meshcut::solver
