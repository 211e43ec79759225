// A large-neighbourhood local search for a cheap strategy at every node.
//
// Changing one node at a time stalls, because a better plan changes whole chains of operations. So each move
// offers every node a few candidates (say, each possible use of one sub-axis), and picks for all nodes at once by
// variable elimination.
#pragma once

#include <functional>
#include <numeric>
#include <random>

#include "costed_strategies.h"
#include "elimination.h"
#include "moves.h"

namespace meshcut::solver {

constexpr std::size_t kArenaBytesPerNode = 4096;  // The arena grows if a move needs more.
constexpr std::size_t kMostCandidates = 8;
constexpr double kNegligible = 1e-11;        // The least gain that counts, as a fraction of what a change replaces.
constexpr double kWorthAnotherSweep = 2e-3;  // The least gain of a sweep, as a fraction of the time of all reshards.

// A local search holds one choice of strategies, and improves it move by move.
class LocalSearch {
 public:
  LocalSearch(const Model& model, const Prices& prices, const std::vector<int>& order, Costs& costs,
              const Choice& start)
      : model_(model), prices_(prices), order_(order), costs_(costs), edge_weights_(model.edges.size(), 1.0) {
    for (int node = 0; node < std::ssize(model.nodes); ++node) {
      const CostedStrategy* costed = start.empty() ? nullptr : costs_.costed(node, start[node]);
      current_.push_back(costed ? costed : costs_.costed(node, required_strategy(model.nodes[node])));
    }
  }

  Choice choice() const {
    Choice choice;
    for (const CostedStrategy* costed : current_) choice.push_back(costed->strategy);
    return choice;
  }

  double seconds() {
    double total = communication_seconds();
    for (int node = 0; node < std::ssize(current_); ++node) total += node_seconds(node, current_[node]);
    return total;
  }

  double communication_seconds() {
    double total = 0;
    for (int index = 0; index < std::ssize(model_.edges); ++index)
      total += edge_seconds(index, current_[model_.edges[index].producer], current_[model_.edges[index].consumer]);
    return total;
  }

  void keep_heavy() { keeps_heavy_ = true; }

  // While this set is not empty, no move may change the number of shards that its sub-axes give a slot.
  void keep_counts(SubAxisSet sub_axes) { counted_ = sub_axes; }

  void discourage(int edge, double weight) { edge_weights_[edge] = weight; }

  void reassign_sub_axes(const std::vector<int>& sub_axes, Place place) {
    std::vector<int> name = sub_axes;
    name.push_back(-1 - static_cast<int>(place));
    remembered_move(name, [&](int node, const Assignment& now) {
      return reassign(model_.network, model_.nodes[node], now, sub_axes, place);
    });
  }

  void trade_sub_axes(int one, int other) {
    remembered_move({one, other}, [&](int node, const Assignment& now) {
      return swap_sub_axes(model_.nodes[node], now, one, other);
    });
  }

  // Puts sub-axes in the order that reads best, wherever that costs nothing.
  void tidy() {
    move([&](int node, const Assignment& now) { return sort_within_axes(model_.axes, model_.nodes[node], now); });
  }

  void fuse(const std::vector<Choice>& others) {
    move([&](int node, const Assignment&) {
      Candidates candidates;
      for (const Choice& other : others) candidates.push_back(other[node]);
      return candidates;
    });
  }

  // Lets each node take the sharding of any neighbour, or put its sub-axes in order.
  void follow_neighbours() {
    std::vector<Candidates> candidates(current_.size());
    auto candidate = [&](int node, int port, int neighbour, int neighbour_port) {
      const Sharding sharding =
          sharding_of(model_.nodes[neighbour].ports[neighbour_port], current_[neighbour]->strategy);
      candidates[node].push_back(
          adopt(model_.nodes[node], current_[node]->strategy, model_.nodes[node].ports[port], sharding));
    };
    for (const Edge& edge : model_.edges) {
      candidate(edge.consumer, edge.consumer_port, edge.producer, edge.producer_port);
      candidate(edge.producer, edge.producer_port, edge.consumer, edge.consumer_port);
    }
    move([&](int node, const Assignment& now) {
      candidates[node].push_back(sort_sub_axes(model_.nodes[node], now).front());
      return candidates[node];
    });
  }

  // Repairs the order and the identity of the counted sub-axes.
  void line_up() {
    for (int round = 0; round < 4; ++round) {
      const double before = seconds(), enough = kWorthAnotherSweep * communication_seconds();
      for (auto [one, other] : costliest_disagreements(8)) trade_sub_axes(one, other);
      follow_neighbours();
      if (seconds() >= before - enough) return;
    }
  }

  void improve(const std::vector<std::vector<int>>& axes, int sweeps, std::mt19937& random) {
    const int sub_axes = static_cast<int>(model_.network.sub_axis_sizes.size());
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      const double before = seconds(), enough = kWorthAnotherSweep * communication_seconds();
      const Place place = std::array{Place::kMeshOrder, Place::kMinor, Place::kMeshOrder, Place::kMajor}[sweep % 4];
      for (int sub_axis = sub_axes - 1; sub_axis >= 0; --sub_axis) reassign_sub_axes({sub_axis}, place);
      for (const auto& axis : axes)
        if (axis.size() > 1) reassign_sub_axes(axis, place);
      for (auto [one, other] : costliest_disagreements(sub_axes / 2 + 1)) trade_sub_axes(one, other);
      for (int sub_axis = sweep % 2; sub_axis + 1 < sub_axes; sub_axis += 2) {
        trade_sub_axes(sub_axis, sub_axis + 1 + static_cast<int>(random() % (sub_axes - sub_axis - 1)));
      }
      follow_neighbours();
      if (sweep > 0 && seconds() >= before - enough) return;
    }
  }

 private:
  using CostedStrategies = std::pmr::vector<const CostedStrategy*>;

  double edge_seconds(int index, const CostedStrategy* producer, const CostedStrategy* consumer) {
    const Edge& edge = model_.edges[index];
    const int from = producer->arrays[edge.producer_port], to = consumer->arrays[edge.consumer_port];
    if (from == to) return 0;
    return edge_weights_[index] * costs_.reshard_seconds(edge, from, to) +
           consumer->block_bytes[edge.consumer_port] * prices_.copies[index];
  }

  bool has_same_counts(int node, const Assignment& strategy) const {
    auto shards = [&](const Assignment& each, int slot) { return model_.network.num_shards(each.sub_axes_in(slot) & counted_); };
    for (int slot = 0; counted_ && slot < std::ssize(model_.nodes[node].slots); ++slot)
      if (shards(strategy, slot) != shards(current_[node]->strategy, slot)) return false;
    return true;
  }

  double node_seconds(int node, const CostedStrategy* costed) const {
    return costs_.node_seconds(node, *costed, prices_);
  }

  // Returns pairs of sub-axes that the two ends of costly edges have in the same place. Swapping a pair may make those
  // edges free.
  std::vector<std::pair<int, int>> costliest_disagreements(std::size_t most) {
    std::map<std::pair<int, int>, double> stakes;
    for (int index = 0; index < std::ssize(model_.edges); ++index) {
      const Edge& edge = model_.edges[index];
      const double stake = costs_.reshard_seconds(index, *current_[edge.producer], *current_[edge.consumer]);
      if (stake == 0) continue;
      const Port& port = model_.nodes[edge.producer].ports[edge.producer_port];
      const Sharding from = sharding_of(port, current_[edge.producer]->strategy);
      const Sharding to =
          sharding_of(model_.nodes[edge.consumer].ports[edge.consumer_port], current_[edge.consumer]->strategy);
      for (int dim = 0; dim < port.type.rank(); ++dim) {
        const auto held = from.slots.in(dim), wanted = to.slots.in(dim);
        const auto [one, other] = std::ranges::mismatch(held, wanted);
        if (one != held.end() && other != wanted.end())
          stakes[std::minmax<int>({one->sub_axis, other->sub_axis})] += stake;
      }
    }
    std::vector<std::pair<int, int>> pairs;
    for (const auto& [pair, stake] : stakes) pairs.push_back(pair);
    std::ranges::stable_sort(pairs, std::greater{}, [&](const auto& pair) { return stakes.at(pair); });
    pairs.resize(std::min(pairs.size(), most));
    return pairs;
  }

  void move(const CandidatesFor& candidates_for) {
    choose_among([&](int node) {
      return costs_.options(node, *current_[node], candidates_for(node, current_[node]->strategy));
    });
  }

  // Makes a move whose candidates follow from a node's kind and strategy alone. `name` tells it from the others.
  void remembered_move(const std::vector<int>& name, const CandidatesFor& candidates_for) {
    const int number = costs_.move_number(name);
    choose_among([&](int node) { return costs_.options(node, *current_[node], number, candidates_for); });
  }

  // Offers each node its options, of which the first is its current strategy, and adopts the cheapest combination.
  void choose_among(const std::function<Options(int)>& options_for) {
    Arena arena(arena_memory_.data(), arena_memory_.size());
    std::pmr::vector<CostedStrategies> options(&arena);
    std::vector<int> choices;
    std::vector<Table> tables;
    tables.reserve(current_.size() + model_.edges.size());
    for (int node = 0; node < std::ssize(current_); ++node) {
      CostedStrategies& offered = options.emplace_back();
      offered.reserve(kMostCandidates);
      offered.push_back(current_[node]);
      const bool is_kept = keeps_heavy_ && model_.nodes[node].work_s > 0;
      for (const CostedStrategy* costed : is_kept ? Options{} : options_for(node).subspan(1))
        if (has_same_counts(node, costed->strategy)) offered.push_back(costed);
      offered.resize(std::min(offered.size(), std::max(kMostCandidates, model_.nodes[node].slots.size() + 2)));
      choices.push_back(static_cast<int>(offered.size()));
      if (offered.size() == 1) continue;
      Table& table = tables.emplace_back(Table({node}, arena));
      table.costs.reserve(offered.size());
      for (const CostedStrategy* costed : offered) table.costs.push_back(node_seconds(node, costed));
    }
    for (int index = 0; index < std::ssize(model_.edges); ++index) {
      const int from = model_.edges[index].producer, to = model_.edges[index].consumer;
      if (choices[from] == 1 && choices[to] == 1) continue;
      Table& table = tables.emplace_back(from == to ? Table({from}, arena) : Table({from, to}, arena));
      table.costs.reserve(options[from].size() * options[to].size());
      for (const CostedStrategy* producer : options[from])
        for (const CostedStrategy* consumer : options[to])
          if (from != to || producer == consumer) table.costs.push_back(edge_seconds(index, producer, consumer));
    }
    const std::vector<int> chosen = minimise(choices, std::move(tables), order_, kTableLimit, arena);
    CostedStrategies proposed;
    for (std::size_t node = 0; node < chosen.size(); ++node) proposed.push_back(options[node][chosen[node]]);
    if (proposed != current_) accept_gains(proposed);
  }

  // Variable elimination may be inexact. Each connected group of changed nodes is independent of the others, and is
  // accepted only if it lowers the cost.
  void accept_gains(const CostedStrategies& proposed) {
    std::vector<int> group(current_.size());
    std::iota(group.begin(), group.end(), 0);
    auto root = [&](int node) {
      while (group[node] != node) node = group[node] = group[group[node]];
      return node;
    };
    auto changed = [&](int node) { return proposed[node] != current_[node]; };
    for (const Edge& edge : model_.edges)
      if (changed(edge.producer) && changed(edge.consumer)) group[root(edge.producer)] = root(edge.consumer);

    std::vector<double> before(current_.size()), after(current_.size());
    for (int node = 0; node < std::ssize(current_); ++node) {
      if (!changed(node)) continue;
      before[root(node)] += node_seconds(node, current_[node]);
      after[root(node)] += node_seconds(node, proposed[node]);
    }
    for (int index = 0; index < std::ssize(model_.edges); ++index) {
      const int from = model_.edges[index].producer, to = model_.edges[index].consumer;
      if (!changed(from) && !changed(to)) continue;
      const int owner = root(changed(from) ? from : to);
      before[owner] += edge_seconds(index, current_[from], current_[to]);
      after[owner] += edge_seconds(index, proposed[from], proposed[to]);
    }
    for (int node = 0; node < std::ssize(current_); ++node)
      if (after[root(node)] < before[root(node)] * (1 - kNegligible)) current_[node] = proposed[node];
  }

  const Model& model_;
  const Prices& prices_;
  const std::vector<int>& order_;
  Costs& costs_;
  std::vector<double> edge_weights_;
  bool keeps_heavy_ = false;
  SubAxisSet counted_ = 0;
  CostedStrategies current_;
  std::vector<std::byte> arena_memory_ = std::vector<std::byte>(kArenaBytesPerNode * model_.nodes.size() + 1);
};

}  // namespace meshcut::solver
