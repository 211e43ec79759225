// An assignment gives sub-axes of the mesh to numbered slots, in order. It represents both a strategy, whose slots are
// a rule's factors, and a sharding, whose slots are an array's dimensions. Sub-axes are numbered as in Mesh.sub_axes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace meshcut::solver {

inline constexpr int kMaxSubAxes = 20;  // Enough for a million devices.

using SubAxisSet = std::uint32_t;
using Slots = std::vector<std::vector<int>>;  // Each slot's sub-axes, most significant first.

constexpr SubAxisSet bit(int sub_axis) { return SubAxisSet{1} << sub_axis; }

// An assignment has a fixed size, because the solver makes and hashes millions of them.
class Assignment {
 public:
  struct Entry {
    std::uint8_t slot = 0;
    std::uint8_t sub_axis = 0;
    bool operator==(const Entry&) const = default;
  };

  Assignment() = default;
  explicit Assignment(const Slots& slots) {
    for (std::size_t slot = 0; slot < slots.size(); ++slot)
      for (int sub_axis : slots[slot]) append(static_cast<int>(slot), sub_axis);
  }

  Slots slots(std::size_t count) const {
    Slots slots(count);
    for (Entry entry : entries()) slots[entry.slot].push_back(entry.sub_axis);
    return slots;
  }

  // Returns the entries ordered by slot, and within a slot from most to least significant.
  std::span<const Entry> entries() const { return {entries_.data(), size_}; }

  std::span<const Entry> in(int slot) const {
    auto found = std::ranges::equal_range(entries(), slot, {}, &Entry::slot);
    return {found.begin(), found.end()};
  }

  SubAxisSet sub_axes() const { return set_of(entries()); }
  SubAxisSet sub_axes_in(int slot) const { return set_of(in(slot)); }

  void insert(int slot, std::size_t position, int sub_axis) {
    auto at = entries_.begin() + (in(slot).data() - entries_.data()) + position;
    std::copy_backward(at, entries_.begin() + size_, entries_.begin() + size_ + 1);
    *at = {static_cast<std::uint8_t>(slot), static_cast<std::uint8_t>(sub_axis)};
    ++size_;
  }

  void append(int slot, int sub_axis) { insert(slot, in(slot).size(), sub_axis); }

  Assignment without(SubAxisSet sub_axes) const {
    Assignment rest;
    for (Entry entry : entries())
      if (!(sub_axes & bit(entry.sub_axis))) rest.entries_[rest.size_++] = entry;
    return rest;
  }

  std::size_t hash() const {
    return std::hash<std::string_view>{}({reinterpret_cast<const char*>(entries_.data()), size_ * sizeof(Entry)});
  }

  bool operator==(const Assignment&) const = default;

 private:
  static SubAxisSet set_of(std::span<const Entry> entries) {
    SubAxisSet set = 0;
    for (Entry entry : entries) set |= bit(entry.sub_axis);
    return set;
  }

  std::array<Entry, kMaxSubAxes> entries_{};
  std::uint8_t size_ = 0;
};

}  // namespace meshcut::solver
