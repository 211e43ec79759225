// What strategies cost at given prices. Moves ask the same questions again and again, so answers are kept.
#pragma once

#include <deque>
#include <unordered_map>

#include "model.h"

namespace meshcut::solver {

// One strategy of one site.
struct Label {
  Assignment strategy;
  double seconds;
  std::vector<int> arrays;  // for each port, a number that stands for its type and sharding
};

class Costs {
 public:
  Costs(const Model& model, const Prices& prices);

  // Null if the site cannot have this strategy.
  const Label* label(int site, const Assignment& strategy);

  double reshard_seconds(int edge, const Label& producer, const Label& consumer);
  double copy_bytes(int edge, const Label& producer, const Label& consumer) const;
  double copy_seconds(int edge, const Label& producer, const Label& consumer) const {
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
    std::size_t operator()(const Sharding& sharding) const { return sharding.slots.hash() + sharding.combiner; }
  };
  using ArrayNumbers = std::unordered_map<Sharding, int, Hash>;

  Label evaluate(int site, const Assignment& strategy);
  double own_traffic_seconds(const Site& site, const Label& label, int slot) const;

  const Model& model_;
  const Prices& prices_;
  std::deque<Label> labels_;
  std::vector<std::unordered_map<Assignment, const Label*, Hash>> labels_by_site_;
  std::vector<Array> arrays_;
  std::map<ArrayType, ArrayNumbers> array_numbers_;
  std::vector<std::unordered_map<int, double>> reshards_;  // by source and target array
};

}  // namespace meshcut::solver
