// Parts of the mesh, given to numbered slots. Strategies and shardings are both assignments.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace meshcut::solver {

inline constexpr int kMaxParts = 20;  // a million devices

using PartSet = std::uint32_t;
using Slots = std::vector<std::vector<int>>;  // for each slot its parts, most significant first

constexpr PartSet bit(int part) { return PartSet{1} << part; }

// Fixed in size, because the search makes and hashes millions of them.
class Assignment {
 public:
  struct Entry {
    std::uint8_t slot = 0;
    std::uint8_t part = 0;
    bool operator==(const Entry&) const = default;
  };

  Assignment() = default;
  explicit Assignment(const Slots& slots) {
    for (std::size_t slot = 0; slot < slots.size(); ++slot)
      for (int part : slots[slot]) append(static_cast<int>(slot), part);
  }

  Slots slots(std::size_t count) const {
    Slots slots(count);
    for (Entry entry : entries()) slots[entry.slot].push_back(entry.part);
    return slots;
  }

  // Ordered by slot, and within a slot from most to least significant.
  std::span<const Entry> entries() const { return {entries_.data(), size_}; }

  std::span<const Entry> in(int slot) const {
    auto found = std::ranges::equal_range(entries(), slot, {}, &Entry::slot);
    return {found.begin(), found.end()};
  }

  PartSet parts() const { return set_of(entries()); }
  PartSet parts_in(int slot) const { return set_of(in(slot)); }

  void insert(int slot, std::size_t position, int part) {
    auto at = entries_.begin() + (in(slot).data() - entries_.data()) + position;
    std::copy_backward(at, entries_.begin() + size_, entries_.begin() + size_ + 1);
    *at = {static_cast<std::uint8_t>(slot), static_cast<std::uint8_t>(part)};
    ++size_;
  }

  void append(int slot, int part) { insert(slot, in(slot).size(), part); }

  Assignment without(PartSet parts) const {
    Assignment rest;
    for (Entry entry : entries())
      if (!(parts & bit(entry.part))) rest.entries_[rest.size_++] = entry;
    return rest;
  }

  std::size_t hash() const {
    return std::hash<std::string_view>{}({reinterpret_cast<const char*>(entries_.data()), size_ * sizeof(Entry)});
  }

  bool operator==(const Assignment&) const = default;

 private:
  static PartSet set_of(std::span<const Entry> entries) {
    PartSet set = 0;
    for (Entry entry : entries) set |= bit(entry.part);
    return set;
  }

  std::array<Entry, kMaxParts> entries_{};
  std::uint8_t size_ = 0;
};

}  // namespace meshcut::solver
