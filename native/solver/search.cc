#include "search.h"

#include <atomic>
#include <functional>
#include <numeric>
#include <random>
#include <stdexcept>
#include <thread>

#include "elimination.h"
#include "labels.h"
#include "moves.h"

namespace meshcut::solver {
namespace {

constexpr std::size_t kTableLimit = 2048;
constexpr std::size_t kArenaBytesPerSite = 4096;  // the arena grows if a move needs more
constexpr std::size_t kMostOffers = 8;
constexpr double kNegligible = 1e-11;        // relative to what a change replaces
constexpr double kWorthAnotherSweep = 2e-3;  // relative to the time spent communicating

// A solution that moves improve.
class Descent {
 public:
  Descent(const Model& model, const Prices& prices, const std::vector<int>& order, const Solution& start)
      : model_(model), order_(order), costs_(model, prices), edge_weights_(model.edges.size(), 1.0) {
    for (int site = 0; site < std::ssize(model.sites); ++site) {
      const Label* label = start.empty() ? nullptr : costs_.label(site, start[site]);
      current_.push_back(label ? label : costs_.label(site, pinned_strategy(model.sites[site])));
    }
  }

  Solution solution() const {
    Solution solution;
    for (const Label* label : current_) solution.push_back(label->strategy);
    return solution;
  }

  double seconds() {
    double total = communication_seconds();
    for (const Label* label : current_) total += label->seconds;
    return total;
  }

  double communication_seconds() {
    double total = 0;
    for (int index = 0; index < std::ssize(model_.edges); ++index)
      total += edge_seconds(index, current_[model_.edges[index].producer], current_[model_.edges[index].consumer]);
    return total;
  }

  void keep_arithmetic() { keeps_arithmetic_ = true; }

  void discourage(int edge, double weight) { edge_weights_[edge] = weight; }

  void reassign_parts(const std::vector<int>& parts, Place place) {
    move([&](int site, const Assignment& now) {
      return reassign(model_.hardware, model_.sites[site], now, parts, place);
    });
  }

  void trade_parts(int one, int other) {
    move([&](int site, const Assignment& now) { return swap_parts(model_.sites[site], now, one, other); });
  }

  void fuse(const std::vector<Solution>& others) {
    move([&](int site, const Assignment&) {
      Offers offers;
      for (const Solution& other : others) offers.push_back(other[site]);
      return offers;
    });
  }

  // Lets each site take the sharding of any neighbour, or put its parts in order.
  void follow_neighbours() {
    std::vector<Offers> offers(current_.size());
    auto offer = [&](int site, int port, int neighbour, int neighbour_port) {
      const Sharding sharding = sharding_of(model_.sites[neighbour].ports[neighbour_port], current_[neighbour]->strategy);
      offers[site].push_back(
          adopt(model_.sites[site], current_[site]->strategy, model_.sites[site].ports[port], sharding));
    };
    for (const Edge& edge : model_.edges) {
      offer(edge.consumer, edge.consumer_port, edge.producer, edge.producer_port);
      offer(edge.producer, edge.producer_port, edge.consumer, edge.consumer_port);
    }
    move([&](int site, const Assignment& now) {
      offers[site].push_back(sort_parts(model_.sites[site], now).front());
      return offers[site];
    });
  }

  void descend(const std::vector<std::vector<int>>& axes, int sweeps, std::mt19937& random) {
    const int parts = static_cast<int>(model_.hardware.part_sizes.size());
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      const double before = seconds(), enough = kWorthAnotherSweep * communication_seconds();
      const Place place = std::array{Place::kMeshOrder, Place::kMinor, Place::kMeshOrder, Place::kMajor}[sweep % 4];
      for (int part = parts - 1; part >= 0; --part) reassign_parts({part}, place);
      for (const auto& axis : axes)
        if (axis.size() > 1) reassign_parts(axis, place);
      for (auto [one, other] : costliest_disagreements(parts / 2 + 1)) trade_parts(one, other);
      for (int part = sweep % 2; part + 1 < parts; part += 2) {
        trade_parts(part, part + 1 + static_cast<int>(random() % (parts - part - 1)));
      }
      follow_neighbours();
      if (sweep > 0 && seconds() >= before - enough) return;
    }
  }

 private:
  using Labels = std::pmr::vector<const Label*>;

  double edge_seconds(int edge, const Label* producer, const Label* consumer) {
    return edge_weights_[edge] * costs_.reshard_seconds(edge, *producer, *consumer) +
           costs_.copy_seconds(edge, *producer, *consumer);
  }

  // Pairs of parts that the two ends of costly edges have in the same place. Trading them may make those edges free.
  std::vector<std::pair<int, int>> costliest_disagreements(std::size_t most) {
    std::map<std::pair<int, int>, double> stakes;
    for (int index = 0; index < std::ssize(model_.edges); ++index) {
      const Edge& edge = model_.edges[index];
      const double stake = costs_.reshard_seconds(index, *current_[edge.producer], *current_[edge.consumer]);
      if (stake == 0) continue;
      const Port& port = model_.sites[edge.producer].ports[edge.producer_port];
      const Sharding from = sharding_of(port, current_[edge.producer]->strategy);
      const Sharding to =
          sharding_of(model_.sites[edge.consumer].ports[edge.consumer_port], current_[edge.consumer]->strategy);
      for (int dim = 0; dim < port.type.rank(); ++dim) {
        const auto held = from.slots.in(dim), wanted = to.slots.in(dim);
        const auto [one, other] = std::ranges::mismatch(held, wanted);
        if (one != held.end() && other != wanted.end()) stakes[std::minmax<int>({one->part, other->part})] += stake;
      }
    }
    std::vector<std::pair<int, int>> pairs;
    for (const auto& [pair, stake] : stakes) pairs.push_back(pair);
    std::ranges::stable_sort(pairs, std::greater{}, [&](const auto& pair) { return stakes.at(pair); });
    pairs.resize(std::min(pairs.size(), most));
    return pairs;
  }

  void move(const std::function<Offers(int, const Assignment&)>& offers_for) {
    Arena arena(arena_memory_.data(), arena_memory_.size());
    std::pmr::vector<Labels> labels(&arena);
    std::vector<int> choices;
    std::vector<Table> tables;
    tables.reserve(current_.size() + model_.edges.size());
    for (int site = 0; site < std::ssize(current_); ++site) {
      Labels& offered = labels.emplace_back();
      offered.reserve(kMostOffers);
      offered.push_back(current_[site]);
      const bool is_kept = keeps_arithmetic_ && model_.sites[site].arithmetic_s > 0;
      for (const Assignment& offer : is_kept ? Offers{} : offers_for(site, current_[site]->strategy))
        if (const Label* label = costs_.label(site, offer); label && std::ranges::find(offered, label) == offered.end())
          offered.push_back(label);
      offered.resize(std::min(offered.size(), std::max(kMostOffers, model_.sites[site].slots.size() + 2)));
      choices.push_back(static_cast<int>(offered.size()));
      Table& table = tables.emplace_back(Table({site}, arena));
      table.costs.reserve(offered.size());
      for (const Label* label : offered) table.costs.push_back(label->seconds);
    }
    for (int index = 0; index < std::ssize(model_.edges); ++index) {
      const int from = model_.edges[index].producer, to = model_.edges[index].consumer;
      if (choices[from] == 1 && choices[to] == 1) continue;
      Table& table = tables.emplace_back(from == to ? Table({from}, arena) : Table({from, to}, arena));
      table.costs.reserve(labels[from].size() * labels[to].size());
      for (const Label* producer : labels[from])
        for (const Label* consumer : labels[to])
          if (from != to || producer == consumer) table.costs.push_back(edge_seconds(index, producer, consumer));
    }
    const std::vector<int> chosen = minimise(choices, std::move(tables), order_, kTableLimit, arena);
    Labels proposed;
    for (std::size_t site = 0; site < chosen.size(); ++site) proposed.push_back(labels[site][chosen[site]]);
    accept_gains(proposed);
  }

  // A proposal may be inexact. Each connected group of its changes is independent, and is kept only if it helps.
  void accept_gains(const Labels& proposed) {
    std::vector<int> group(current_.size());
    std::iota(group.begin(), group.end(), 0);
    auto root = [&](int site) {
      while (group[site] != site) site = group[site] = group[group[site]];
      return site;
    };
    auto changed = [&](int site) { return proposed[site] != current_[site]; };
    for (const Edge& edge : model_.edges)
      if (changed(edge.producer) && changed(edge.consumer)) group[root(edge.producer)] = root(edge.consumer);

    std::vector<double> before(current_.size()), after(current_.size());
    for (int site = 0; site < std::ssize(current_); ++site) {
      before[root(site)] += current_[site]->seconds;
      after[root(site)] += proposed[site]->seconds;
    }
    for (int index = 0; index < std::ssize(model_.edges); ++index) {
      const int from = model_.edges[index].producer, to = model_.edges[index].consumer;
      if (!changed(from) && !changed(to)) continue;
      const int owner = root(changed(from) ? from : to);
      before[owner] += edge_seconds(index, current_[from], current_[to]);
      after[owner] += edge_seconds(index, proposed[from], proposed[to]);
    }
    for (int site = 0; site < std::ssize(current_); ++site)
      if (after[root(site)] < before[root(site)] * (1 - kNegligible)) current_[site] = proposed[site];
  }

  const Model& model_;
  const std::vector<int>& order_;
  Costs costs_;
  std::vector<double> edge_weights_;
  bool keeps_arithmetic_ = false;
  Labels current_;
  std::vector<std::byte> arena_memory_ = std::vector<std::byte>(kArenaBytesPerSite * model_.sites.size() + 1);
};

// std::shuffle differs between standard libraries, and plans must not.
template <typename Item>
void shuffle(std::vector<Item>& items, std::mt19937& random) {
  for (std::size_t count = items.size(); count > 1; --count) std::swap(items[count - 1], items[random() % count]);
}

// Hands out the mesh a piece at a time. The pieces and their order differ from one start to the next.
void build_up(Descent& descent, std::vector<std::vector<int>> axes, int variant, std::mt19937& random) {
  if (variant >= 4) shuffle(axes, random);
  if (variant % 2) std::ranges::reverse(axes);
  for (const auto& axis : axes) {
    const std::size_t piece = variant / 2 % 2 ? 1 + random() % axis.size() : 1;
    for (std::size_t first = 0; first < axis.size(); first += piece)
      descent.reassign_parts({axis.begin() + first, axis.begin() + std::min(first + piece, axis.size())},
                             variant / 4 % 2 ? Place::kMinor : Place::kMeshOrder);
  }
}

void in_parallel(std::size_t count, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min<std::size_t>(count, std::max(1u, std::thread::hardware_concurrency())))
    threads.emplace_back([&] {
      for (std::size_t index; (index = next++) < count;) task(index);
    });
}

}  // namespace

Search::Search(Model model) : model_(std::move(model)) {
  std::vector<std::pair<int, int>> links;
  for (const Edge& edge : model_.edges)
    if (!model_.sites[edge.producer].slots.empty() && !model_.sites[edge.consumer].slots.empty())
      links.emplace_back(edge.producer, edge.consumer);
  order_ = elimination_order(static_cast<int>(model_.sites.size()), links);
}

Solution Search::solve(const Prices& prices, const std::vector<Solution>& starts, Effort effort) const {
  std::vector<std::pair<double, Solution>> found(starts.size() + effort.fresh_starts);
  in_parallel(found.size(), [&](std::size_t index) {
    std::mt19937 random(index);
    Descent descent(model_, prices, order_, index < starts.size() ? starts[index] : Solution{});
    if (effort.keep_arithmetic) descent.keep_arithmetic();
    if (index >= starts.size()) build_up(descent, model_.axes, static_cast<int>(index - starts.size()), random);
    descent.descend(model_.axes, effort.sweeps, random);
    found[index] = {descent.seconds(), descent.solution()};
  });
  std::ranges::stable_sort(found, {}, &std::pair<double, Solution>::first);
  Descent best(model_, prices, order_, found.front().second);
  for (std::size_t index = 1; index < found.size(); ++index) best.fuse({found[index].second});
  std::mt19937 random(found.size());
  if (best.seconds() < found.front().first) best.descend(model_.axes, effort.sweeps, random);
  return best.solution();
}

Solution Search::avoiding(const Prices& prices, const Solution& solution, int edge) const {
  constexpr double kProhibitive = 1e6;
  Descent descent(model_, prices, order_, solution);
  descent.discourage(edge, kProhibitive);
  std::mt19937 random(0);
  descent.descend(model_.axes, 1, random);
  return descent.solution();
}

Measurement Search::measure(const Prices& prices, const Solution& solution) const {
  Costs costs(model_, prices);
  Measurement measured;
  std::vector<const Label*> labels;
  for (int site = 0; site < std::ssize(solution); ++site) {
    const Label* label = labels.emplace_back(costs.label(site, solution[site]));
    if (!label) throw std::invalid_argument("a site has a strategy that its rule forbids");
    measured.site_seconds.push_back(label->seconds);
    for (int array : label->arrays) measured.port_bytes.push_back(costs.block_bytes(array));
  }
  for (int edge = 0; edge < std::ssize(model_.edges); ++edge) {
    const Label &producer = *labels[model_.edges[edge].producer], &consumer = *labels[model_.edges[edge].consumer];
    measured.copy_bytes.push_back(costs.copy_bytes(edge, producer, consumer));
    measured.edge_seconds.push_back(costs.reshard_seconds(edge, producer, consumer) +
                                    costs.copy_seconds(edge, producer, consumer));
  }
  return measured;
}

}  // namespace meshcut::solver
