#include "costed_strategies.h"

#include <bit>

#include "moves.h"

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

Costs::Costs(const Model& model, const Prices& prices) : model_(model), prices_(prices), by_node_(model.nodes.size()) {}

const CostedStrategy* Costs::costed(int node, const Assignment& strategy) {
  auto& known = by_node_[node];
  if (auto found = known.find(strategy); found != known.end()) return found->second;
  const auto valid = made_valid(model_.network, model_.nodes[node], strategy);
  if (valid && !known[*valid]) known[*valid] = &strategies_.emplace_back(evaluate(node, *valid));
  const CostedStrategy* costed = valid ? known[*valid] : nullptr;
  return known[strategy] = costed;
}

CostedStrategy Costs::evaluate(int index, const Assignment& strategy) {
  const Node& node = model_.nodes[index];
  CostedStrategy costed{strategy, kBrokenRunSeconds * broken_runs(strategy.entries()), {}};
  for (std::size_t port = 0; port < node.ports.size(); ++port) {
    const ArrayType& type = node.ports[port].type;
    const Sharding sharding = sharding_of(node.ports[port], strategy);
    const auto [entry, is_new] = array_numbers_[type].try_emplace(sharding, static_cast<int>(arrays_.size()));
    if (is_new) {
      arrays_.push_back({&type, sharding, solver::block_bytes(model_.network, type, sharding)});
      reshards_.emplace_back();
    }
    costed.arrays.push_back(entry->second);
    costed.seconds += arrays_[entry->second].block_bytes * prices_.ports[index][port];
  }
  double fraction_of_work = 1;
  for (int slot = 0; slot < std::ssize(node.slots); ++slot) {
    const std::int64_t size = node.slots[slot].size, num_shards = model_.network.num_shards(strategy.sub_axes_in(slot));
    if (num_shards == 1) continue;
    if (size == 0) costed.seconds += kDeferralSeconds;
    if (size > 0)
      fraction_of_work *= static_cast<double>((size + num_shards - 1) / num_shards) / static_cast<double>(size);
    if (!node.slots[slot].comm_fraction.empty()) costed.seconds += node.trips * own_traffic_seconds(node, costed, slot);
  }
  costed.seconds += node.work_s * fraction_of_work;
  return costed;
}

double Costs::own_traffic_seconds(const Node& node, const CostedStrategy& costed, int slot) const {
  const Network& network = model_.network;
  const SubAxisSet sub_axes = costed.strategy.sub_axes_in(slot);
  const double fraction = node.slots[slot].comm_fraction.at(network.num_shards(sub_axes));
  const Link& link = sub_axes & ~network.inside_sub_axes ? network.between : network.inside;
  double seconds = 0;
  for (std::size_t port = 0; fraction > 0 && port < node.ports.size(); ++port) {
    const auto has_slot = [&](const std::vector<int>& dim) { return std::ranges::find(dim, slot) != dim.end(); };
    if (node.ports[port].is_operand && std::ranges::any_of(node.ports[port].dims, has_slot))
      seconds += fraction * arrays_[costed.arrays[port]].block_bytes / link.bytes_per_s +
                 std::popcount(sub_axes) * link.latency_s;
  }
  return seconds;
}

double Costs::reshard_seconds(int index, const CostedStrategy& producer, const CostedStrategy& consumer) {
  const Edge& edge = model_.edges[index];
  const int from = producer.arrays[edge.producer_port], to = consumer.arrays[edge.consumer_port];
  if (from == to) return 0;
  const auto [entry, is_new] = reshards_[from].try_emplace(to);
  if (is_new)
    entry->second =
        solver::reshard_seconds(model_.network, *arrays_[from].type, arrays_[from].sharding, arrays_[to].sharding);
  return edge.trips * entry->second;
}

double Costs::copy_bytes(int index, const CostedStrategy& producer, const CostedStrategy& consumer) const {
  const Edge& edge = model_.edges[index];
  const int from = producer.arrays[edge.producer_port], to = consumer.arrays[edge.consumer_port];
  return from == to ? 0 : arrays_[to].block_bytes;
}

}  // namespace meshcut::solver
