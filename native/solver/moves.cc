#include "moves.h"

#include <cmath>

namespace meshcut::solver {
namespace {

PartSet pinned_parts(const Site& site) {
  PartSet parts = 0;
  for (const Slot& slot : site.slots)
    if (slot.pinned)
      for (int part : *slot.pinned) parts |= bit(part);
  return parts;
}

// Deals the parts of a dimension that is a product of factors out again, filling each factor before the next.
Assignment refilled(const Hardware& hardware, const Site& site, const Assignment& strategy,
                    const std::vector<int>& dim) {
  std::vector<int> parts;
  Assignment result = strategy;
  for (int slot : dim) {
    for (auto entry : strategy.in(slot)) parts.push_back(entry.part);
    result = result.without(strategy.parts_in(slot));
  }
  auto slot = dim.begin();
  for (int part : parts) {
    while (slot + 1 != dim.end() && hardware.ways(result.parts_in(*slot)) >= site.slots[*slot].size) ++slot;
    result.append(*slot, part);
  }
  return result;
}

bool fills_in_order(const Hardware& hardware, const Site& site, const Assignment& strategy,
                    const std::vector<int>& dim) {
  bool all_full = true;
  for (int slot : dim) {
    if (!all_full && strategy.parts_in(slot)) return false;
    all_full &= hardware.ways(strategy.parts_in(slot)) >= site.slots[slot].size;
  }
  return true;
}

}  // namespace

Assignment pinned_strategy(const Site& site) {
  Slots slots;
  for (const Slot& slot : site.slots) slots.push_back(slot.pinned.value_or(std::vector<int>{}));
  return Assignment(slots);
}

std::optional<Assignment> made_valid(const Hardware& hardware, const Site& site, Assignment strategy) {
  for (const auto& dim : site.products) strategy = refilled(hardware, site, strategy, dim);
  for (const auto& dim : site.products)
    if (!fills_in_order(hardware, site, strategy, dim)) return std::nullopt;
  for (int index = 0; index < std::ssize(site.slots); ++index) {
    const auto& moved = site.slots[index].moved;
    const PartSet parts = strategy.parts_in(index);
    if (parts && !moved.empty() && std::isinf(moved.at(hardware.ways(parts)))) return std::nullopt;
  }
  return strategy;
}

Offers reassign(const Hardware& hardware, const Site& site, const Assignment& current, const std::vector<int>& parts,
                Place place) {
  PartSet moving = 0;
  for (int part : parts) moving |= bit(part);
  moving &= ~pinned_parts(site);
  const Assignment rest = current.without(moving);
  Offers offers;
  offers.reserve(site.slots.size() + 1);
  offers.push_back(rest);
  for (int slot = 0; slot < std::ssize(site.slots); ++slot) {
    const std::int64_t size = site.slots[slot].size;
    const bool is_sum = size == 0;
    if (site.slots[slot].pinned || (!is_sum && hardware.ways(rest.parts_in(slot)) >= size)) continue;
    Assignment offer = rest;
    std::size_t placed = 0;
    for (int part : parts) {
      if (!(moving & bit(part))) continue;
      const auto held = offer.in(slot);
      const std::size_t earlier = std::ranges::count_if(held, [&](auto entry) { return entry.part < part; });
      const std::size_t at_an_end = place == Place::kMajor ? placed++ : held.size();
      offer.insert(slot, place == Place::kMeshOrder || is_sum ? earlier : at_an_end, part);
    }
    offers.push_back(offer);
  }
  return offers;
}

Offers swap_parts(const Site& site, const Assignment& current, int one, int other) {
  if (pinned_parts(site) & (bit(one) | bit(other))) return {};
  Assignment swapped;
  for (auto [slot, part] : current.entries()) swapped.append(slot, part == one ? other : part == other ? one : part);
  return {swapped, sort_parts(site, swapped).front()};
}

Offers sort_parts(const Site& site, const Assignment& current) {
  Slots slots = current.slots(site.slots.size());
  for (std::size_t slot = 0; slot < slots.size(); ++slot)
    if (!site.slots[slot].pinned) std::ranges::sort(slots[slot]);
  return {Assignment(slots)};
}

Assignment adopt(const Site& site, const Assignment& current, const Port& port, const Sharding& sharding) {
  const PartSet pinned = pinned_parts(site);
  Assignment result = current.without((sharding_of(port, current).slots.parts() | sharding.slots.parts()) & ~pinned);
  for (auto [dim, part] : sharding.slots.entries()) {
    const auto& slots = dim < port.type.rank() ? port.dims[dim] : port.partial;
    if (!slots.empty() && !site.slots[slots.front()].pinned && !(pinned & bit(part)))
      result.append(slots.front(), part);
  }
  return result;
}

}  // namespace meshcut::solver
