#include "costed_strategies.h"

#include <bit>
#include <tuple>

namespace meshcut::solver {
namespace {

// Between equal plans, prefer the one that completes its sums sooner.
constexpr double kDeferralSeconds = 1e-10;
// And the one whose shardings are easier to read: whole axes, in the mesh's order.
constexpr double kBrokenRunSeconds = 2e-8;

int broken_runs(std::span<const Assignment::Entry> entries) {
  int count = 0;
  for (std::size_t index = 1; index < entries.size(); ++index)
    count +=
        entries[index].slot == entries[index - 1].slot && entries[index].sub_axis != entries[index - 1].sub_axis + 1;
  return count;
}

}  // namespace

std::vector<int> kinds_of(const std::vector<Node>& nodes) {
  using Kind = std::tuple<const std::vector<Slot>&, const Slots&, const std::vector<Port>&>;
  std::map<Kind, int> numbers;
  std::vector<int> kinds;
  for (const Node& node : nodes) {
    const Kind kind{node.slots, node.compound_dims, node.ports};
    kinds.push_back(numbers.try_emplace(kind, static_cast<int>(numbers.size())).first->second);
  }
  return kinds;
}

Costs::Costs(const Model& model, const std::vector<int>& kinds)
    : model_(model), kinds_(kinds), by_kind_(kinds.size(), &memory_), array_numbers_(&memory_) {}

const CostedStrategy* Costs::costed(int node, const Assignment& strategy) {
  auto& known = by_kind_[kinds_[node]];
  if (auto found = known.find(strategy); found != known.end()) return found->second;
  const auto valid = made_valid(model_.network, model_.nodes[node], strategy);
  if (valid && !known[*valid]) known[*valid] = &strategies_.emplace_back(evaluate(model_.nodes[node], *valid));
  const CostedStrategy* costed = valid ? known[*valid] : nullptr;
  return known[strategy] = costed;
}

Options Costs::options(int node, const CostedStrategy& now, const Candidates& candidates) {
  latest_options_.assign(1, &now);
  for (const Assignment& candidate : candidates)
    if (const CostedStrategy* each = candidate == now.strategy ? nullptr : costed(node, candidate);
        each && std::ranges::find(latest_options_, each) == latest_options_.end())
      latest_options_.push_back(each);
  return latest_options_;
}

Options Costs::options(int node, const CostedStrategy& now, int move, const CandidatesFor& candidates_for) {
  return options_.get(now.number, move, [&] {
    const Options found = options(node, now, candidates_for(node, now.strategy));
    auto* kept = std::pmr::polymorphic_allocator<const CostedStrategy*>(&memory_).allocate(found.size());
    std::ranges::copy(found, kept);
    return Options(kept, found.size());
  });
}

double Costs::reshard_seconds(int index, const CostedStrategy& producer, const CostedStrategy& consumer) {
  const Edge& edge = model_.edges[index];
  const int from = producer.arrays[edge.producer_port], to = consumer.arrays[edge.consumer_port];
  return from == to ? 0 : reshard_seconds(edge, from, to);
}

double Costs::copy_bytes(int index, const CostedStrategy& producer, const CostedStrategy& consumer) const {
  const Edge& edge = model_.edges[index];
  const bool is_same = producer.arrays[edge.producer_port] == consumer.arrays[edge.consumer_port];
  return is_same ? 0 : consumer.block_bytes[edge.consumer_port];
}

CostedStrategy Costs::evaluate(const Node& node, const Assignment& strategy) {
  const int number = static_cast<int>(strategies_.size());
  CostedStrategy costed{.strategy = strategy, .number = number, .arrays = {}, .block_bytes = {}};
  costed.tie_break_s = kBrokenRunSeconds * broken_runs(strategy.entries());
  for (const Port& port : node.ports) {
    costed.arrays.push_back(array_number(port.type, sharding_of(port, strategy)));
    costed.block_bytes.push_back(arrays_[costed.arrays.back()].block_bytes);
  }
  for (int slot = 0; slot < std::ssize(node.slots); ++slot) {
    const std::int64_t size = node.slots[slot].size, shards = model_.network.num_shards(strategy.sub_axes_in(slot));
    if (shards == 1) continue;
    if (size == 0) costed.tie_break_s += kDeferralSeconds;
    if (size > 0)
      costed.fraction_of_work *= static_cast<double>((size + shards - 1) / shards) / static_cast<double>(size);
    if (!node.slots[slot].comm_fraction.empty()) costed.own_traffic_s += own_traffic_seconds(node, costed, slot);
  }
  return costed;
}

int Costs::array_number(const ArrayType& type, const Sharding& sharding) {
  const auto [entry, is_new] = array_numbers_[type].try_emplace(sharding, static_cast<int>(arrays_.size()));
  if (is_new) arrays_.push_back({&type, sharding, block_bytes(model_.network, type, sharding)});
  return entry->second;
}

double Costs::own_traffic_seconds(const Node& node, const CostedStrategy& costed, int slot) const {
  const Network& network = model_.network;
  const SubAxisSet sub_axes = costed.strategy.sub_axes_in(slot);
  const double fraction = node.slots[slot].comm_fraction.at(network.num_shards(sub_axes));
  const Link& link = sub_axes & ~network.inside_sub_axes ? network.between : network.inside;
  const int rounds = node.slots[slot].is_overlapped ? 0 : std::popcount(sub_axes);
  double seconds = 0;
  for (std::size_t port = 0; fraction > 0 && port < node.ports.size(); ++port) {
    const auto has_slot = [&](const std::vector<int>& dim) { return std::ranges::find(dim, slot) != dim.end(); };
    if (node.ports[port].is_operand && std::ranges::any_of(node.ports[port].dims, has_slot))
      seconds += fraction * costed.block_bytes[port] / link.bytes_per_s + rounds * link.latency_s;
  }
  return seconds;
}

}  // namespace meshcut::solver
