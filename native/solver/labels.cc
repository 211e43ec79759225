#include "labels.h"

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
    count += entries[index].slot == entries[index - 1].slot && entries[index].part != entries[index - 1].part + 1;
  return count;
}

}  // namespace

Costs::Costs(const Model& model, const Prices& prices)
    : model_(model), prices_(prices), labels_by_site_(model.sites.size()) {}

const Label* Costs::label(int site, const Assignment& strategy) {
  auto& known = labels_by_site_[site];
  if (auto found = known.find(strategy); found != known.end()) return found->second;
  const auto valid = made_valid(model_.hardware, model_.sites[site], strategy);
  if (valid && !known[*valid]) known[*valid] = &labels_.emplace_back(evaluate(site, *valid));
  const Label* label = valid ? known[*valid] : nullptr;
  return known[strategy] = label;
}

Label Costs::evaluate(int index, const Assignment& strategy) {
  const Site& site = model_.sites[index];
  Label label{strategy, kBrokenRunSeconds * broken_runs(strategy.entries()), {}};
  for (std::size_t port = 0; port < site.ports.size(); ++port) {
    const ArrayType& type = site.ports[port].type;
    const Sharding sharding = sharding_of(site.ports[port], strategy);
    const auto [entry, is_new] = array_numbers_[type].try_emplace(sharding, static_cast<int>(arrays_.size()));
    if (is_new) {
      arrays_.push_back({&type, sharding, solver::block_bytes(model_.hardware, type, sharding)});
      reshards_.emplace_back();
    }
    label.arrays.push_back(entry->second);
    label.seconds += arrays_[entry->second].block_bytes * prices_.ports[index][port];
  }
  double share_of_work = 1;
  for (int slot = 0; slot < std::ssize(site.slots); ++slot) {
    const std::int64_t size = site.slots[slot].size, ways = model_.hardware.ways(strategy.parts_in(slot));
    if (ways == 1) continue;
    if (size == 0) label.seconds += kDeferralSeconds;
    if (size > 0) share_of_work *= static_cast<double>((size + ways - 1) / ways) / static_cast<double>(size);
    if (!site.slots[slot].moved.empty()) label.seconds += site.trips * own_traffic_seconds(site, label, slot);
  }
  label.seconds += site.arithmetic_s * share_of_work;
  return label;
}

double Costs::own_traffic_seconds(const Site& site, const Label& label, int slot) const {
  const Hardware& hardware = model_.hardware;
  const PartSet parts = label.strategy.parts_in(slot);
  const double share = site.slots[slot].moved.at(hardware.ways(parts));
  const Link& link = parts & ~hardware.inside_parts ? hardware.between : hardware.inside;
  double seconds = 0;
  for (std::size_t port = 0; share > 0 && port < site.ports.size(); ++port) {
    const auto has_slot = [&](const std::vector<int>& dim) { return std::ranges::find(dim, slot) != dim.end(); };
    if (site.ports[port].is_operand && std::ranges::any_of(site.ports[port].dims, has_slot))
      seconds +=
          share * arrays_[label.arrays[port]].block_bytes / link.bytes_per_s + std::popcount(parts) * link.latency_s;
  }
  return seconds;
}

double Costs::reshard_seconds(int index, const Label& producer, const Label& consumer) {
  const Edge& edge = model_.edges[index];
  const int from = producer.arrays[edge.producer_port], to = consumer.arrays[edge.consumer_port];
  if (from == to) return 0;
  const auto [entry, is_new] = reshards_[from].try_emplace(to);
  if (is_new)
    entry->second =
        solver::reshard_seconds(model_.hardware, *arrays_[from].type, arrays_[from].sharding, arrays_[to].sharding);
  return edge.trips * entry->second;
}

double Costs::copy_bytes(int index, const Label& producer, const Label& consumer) const {
  const Edge& edge = model_.edges[index];
  const int from = producer.arrays[edge.producer_port], to = consumer.arrays[edge.consumer_port];
  return from == to ? 0 : arrays_[to].block_bytes;
}

}  // namespace meshcut::solver
