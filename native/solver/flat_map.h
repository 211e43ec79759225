// A hash table from pairs of numbers to small values. It keeps its entries in one array, because a local search spends
// much of its time looking costs up, and std::unordered_map follows two pointers and divides for each of them.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace meshcut::solver {

template <typename Value>
class FlatMap {
 public:
  // Returns the value for a pair of numbers that are not negative. It calls `make` for one that is not there yet.
  template <typename Make>
  Value get(int first, int second, const Make& make) {
    const std::uint64_t key = static_cast<std::uint64_t>(first) << 32 | static_cast<std::uint32_t>(second);
    if (const Entry& entry = place_of(key); entry.key == key) return entry.value;
    const Value value = make();
    if (2 * ++size_ > entries_.size()) grow();
    place_of(key) = {key, value};
    return value;
  }

 private:
  static constexpr std::uint64_t kEmpty = ~std::uint64_t{0};

  struct Entry {
    std::uint64_t key = kEmpty;
    Value value{};
  };

  // This is Fibonacci hashing with linear probing.
  Entry& place_of(std::uint64_t key) {
    std::size_t index = key * 0x9E3779B97F4A7C15 >> (64 - bits_);
    while (entries_[index].key != key && entries_[index].key != kEmpty) index = (index + 1) & (entries_.size() - 1);
    return entries_[index];
  }

  void grow() {
    for (const Entry& entry : std::exchange(entries_, std::vector<Entry>(std::size_t{1} << ++bits_)))
      if (entry.key != kEmpty) place_of(entry.key) = entry;
  }

  int bits_ = 8;
  std::size_t size_ = 0;
  std::vector<Entry> entries_ = std::vector<Entry>(std::size_t{1} << bits_);
};

}  // namespace meshcut::solver
