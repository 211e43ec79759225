// The solver finds a cheap strategy for every node, by large-neighbourhood local search.
//
// Changing one node at a time stalls, because a better plan changes whole chains of operations. So each move
// offers every node a few candidates (say, each possible use of one sub-axis), and picks for all nodes at once by
// variable elimination. The results of several local searches are then fused: each node takes its strategy from
// whichever result makes the total cheapest. Effort is counted in moves, never in time, so the result is the same on
// every machine.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "costed_strategies.h"
#include "model.h"

namespace meshcut::solver {

struct Effort {
  int fresh_starts;         // The number of local searches that begin with nothing split.
  int sweeps;               // The most times that one local search goes through all its moves.
  bool keep_heavy = false;  // Whether nodes that do arithmetic must keep the strategies that they start with.
};

struct Measurement {
  std::vector<double> node_seconds;
  std::vector<double> edge_seconds;
  std::vector<double> port_bytes;  // The size of each port's block, node after node.
  std::vector<double> copy_bytes;  // The size of each edge's resharded copy, or zero.
};

class Solver {
 public:
  explicit Solver(Model model);

  Choice solve(const Prices& prices, const std::vector<Choice>& starts, Effort effort) const;

  // Returns the best choice nearby in which `edge` needs no communication, as far as the constraints allow.
  Choice solve_avoiding(const Prices& prices, const Choice& choice, int edge) const;

  Measurement measure(const Prices& prices, const Choice& choice) const;

  const Model& model() const { return model_; }

 private:
  class BorrowedCosts;

  Model model_;
  std::vector<int> kinds_;
  std::vector<int> order_;  // The order in which moves eliminate the nodes.
  mutable std::mutex idle_costs_mutex_;
  mutable std::vector<std::unique_ptr<Costs>> idle_costs_;  // The caches that no thread is using now.
};

}  // namespace meshcut::solver
