#include "moves.h"

#include <cmath>

namespace meshcut::solver {
namespace {

SubAxisSet required_sub_axes(const Node& node) {
  SubAxisSet sub_axes = 0;
  for (const Slot& slot : node.slots)
    if (slot.required)
      for (int sub_axis : *slot.required) sub_axes |= bit(sub_axis);
  return sub_axes;
}

// Redistributes the sub-axes of a compound dimension, so that each factor is fully split before the next one is.
Assignment refilled(const Network& network, const Node& node, const Assignment& strategy, const std::vector<int>& dim) {
  std::vector<int> sub_axes;
  Assignment result = strategy;
  for (int slot : dim) {
    for (auto entry : strategy.in(slot)) sub_axes.push_back(entry.sub_axis);
    result = result.without(strategy.sub_axes_in(slot));
  }
  auto slot = dim.begin();
  for (int sub_axis : sub_axes) {
    while (slot + 1 != dim.end() && network.num_shards(result.sub_axes_in(*slot)) >= node.slots[*slot].size) ++slot;
    result.append(*slot, sub_axis);
  }
  return result;
}

bool fills_in_order(const Network& network, const Node& node, const Assignment& strategy, const std::vector<int>& dim) {
  bool all_full = true;
  for (int slot : dim) {
    if (!all_full && strategy.sub_axes_in(slot)) return false;
    all_full &= network.num_shards(strategy.sub_axes_in(slot)) >= node.slots[slot].size;
  }
  return true;
}

}  // namespace

Assignment required_strategy(const Node& node) {
  Slots slots;
  for (const Slot& slot : node.slots) slots.push_back(slot.required.value_or(std::vector<int>{}));
  return Assignment(slots);
}

std::optional<Assignment> made_valid(const Network& network, const Node& node, Assignment strategy) {
  for (const auto& dim : node.compound_dims) strategy = refilled(network, node, strategy, dim);
  for (const auto& dim : node.compound_dims)
    if (!fills_in_order(network, node, strategy, dim)) return std::nullopt;
  for (int index = 0; index < std::ssize(node.slots); ++index) {
    const auto& moved = node.slots[index].comm_fraction;
    const SubAxisSet sub_axes = strategy.sub_axes_in(index);
    if (sub_axes && !moved.empty() && std::isinf(moved.at(network.num_shards(sub_axes)))) return std::nullopt;
  }
  return strategy;
}

Candidates reassign(const Network& network, const Node& node, const Assignment& current,
                    const std::vector<int>& sub_axes, Place place) {
  SubAxisSet moving = 0;
  for (int sub_axis : sub_axes) moving |= bit(sub_axis);
  moving &= ~required_sub_axes(node);
  const Assignment rest = current.without(moving);
  Candidates candidates;
  candidates.reserve(node.slots.size() + 1);
  candidates.push_back(rest);
  for (int slot = 0; slot < std::ssize(node.slots); ++slot) {
    const std::int64_t size = node.slots[slot].size;
    const bool is_sum = size == 0;
    if (node.slots[slot].required || (!is_sum && network.num_shards(rest.sub_axes_in(slot)) >= size)) continue;
    Assignment candidate = rest;
    std::size_t placed = 0;
    for (int sub_axis : sub_axes) {
      if (!(moving & bit(sub_axis))) continue;
      const auto held = candidate.in(slot);
      const std::size_t earlier = std::ranges::count_if(held, [&](auto entry) { return entry.sub_axis < sub_axis; });
      const std::size_t at_an_end = place == Place::kMajor ? placed++ : held.size();
      candidate.insert(slot, place == Place::kMeshOrder || is_sum ? earlier : at_an_end, sub_axis);
    }
    candidates.push_back(candidate);
  }
  return candidates;
}

Candidates swap_sub_axes(const Node& node, const Assignment& current, int one, int other) {
  if (required_sub_axes(node) & (bit(one) | bit(other))) return {};
  Assignment swapped;
  for (auto [slot, sub_axis] : current.entries())
    swapped.append(slot, sub_axis == one ? other : sub_axis == other ? one : sub_axis);
  return {swapped, sort_sub_axes(node, swapped).front()};
}

Candidates sort_sub_axes(const Node& node, const Assignment& current) {
  Slots slots = current.slots(node.slots.size());
  for (std::size_t slot = 0; slot < slots.size(); ++slot)
    if (!node.slots[slot].required) std::ranges::sort(slots[slot]);
  return {Assignment(slots)};
}

Candidates sort_within_axes(const Slots& axes, const Node& node, const Assignment& current) {
  Slots slots = current.slots(node.slots.size());
  for (std::size_t slot = 0; slot < slots.size(); ++slot)
    for (const auto& axis : node.slots[slot].required ? Slots{} : axes) {
      std::vector<int> own;
      auto is_own = [&](int sub_axis) { return std::ranges::find(axis, sub_axis) != axis.end(); };
      std::ranges::copy_if(slots[slot], std::back_inserter(own), is_own);
      std::ranges::sort(own);
      auto next = own.begin();
      for (int& sub_axis : slots[slot]) sub_axis = is_own(sub_axis) ? *next++ : sub_axis;
    }
  return {Assignment(slots)};
}

Assignment adopt(const Node& node, const Assignment& current, const Port& port, const Sharding& sharding) {
  const SubAxisSet required = required_sub_axes(node);
  Assignment result =
      current.without((sharding_of(port, current).slots.sub_axes() | sharding.slots.sub_axes()) & ~required);
  for (auto [dim, sub_axis] : sharding.slots.entries()) {
    const auto& slots = dim < port.type.rank() ? port.dims[dim] : port.partial;
    if (!slots.empty() && !node.slots[slots.front()].required && !(required & bit(sub_axis)))
      result.append(slots.front(), sub_axis);
  }
  return result;
}

}  // namespace meshcut::solver
