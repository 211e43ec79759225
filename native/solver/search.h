// Finds a cheap strategy for every site.
//
// Changing one site at a time stalls, because a better plan changes whole chains of operations. So each move
// frees one small thing everywhere (say, what one part of the mesh is used for), and solves for all sites at once.
// Descents from several starts are then fused: each site takes its strategy from whichever suits the whole best.
// Effort is counted in moves, never in time, so the result is the same on every machine.
#pragma once

#include <vector>

#include "model.h"

namespace meshcut::solver {

struct Effort {
  int fresh_starts;              // descents that begin with nothing split, besides those from the given starts
  int sweeps;                    // of all moves, at most, in each descent
  bool keep_arithmetic = false;  // whether sites that do real work must keep the strategies that they start with
};

struct Measurement {
  std::vector<double> site_seconds;
  std::vector<double> edge_seconds;
  std::vector<double> port_bytes;  // of each block, site after site
  std::vector<double> copy_bytes;  // by edge; zero where nothing is resharded
};

class Search {
 public:
  explicit Search(Model model);

  Solution solve(const Prices& prices, const std::vector<Solution>& starts, Effort effort) const;

  // The best plan nearby in which `edge` needs no communication, as far as its annotations allow.
  Solution avoiding(const Prices& prices, const Solution& solution, int edge) const;

  Measurement measure(const Prices& prices, const Solution& solution) const;

  const Model& model() const { return model_; }

 private:
  Model model_;
  std::vector<int> order_;
};

}  // namespace meshcut::solver
