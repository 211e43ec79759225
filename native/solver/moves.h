// A move offers each site a few strategies besides its current one. The search then picks among all offers at once.
#pragma once

#include <optional>
#include <vector>

#include "model.h"

namespace meshcut::solver {

using Offers = std::vector<Assignment>;

enum class Place { kMinor, kMajor, kMeshOrder };  // where a part goes among those that a slot has already

Assignment pinned_strategy(const Site& site);

// The strategy, or its nearest valid form, or nothing if it has none.
std::optional<Assignment> made_valid(const Hardware& hardware, const Site& site, Assignment strategy);

// Gives these parts to any one slot, or to none.
Offers reassign(const Hardware& hardware, const Site& site, const Assignment& current, const std::vector<int>& parts,
                Place place);

// Lets two parts trade places.
Offers swap_parts(const Site& site, const Assignment& current, int one, int other);

// Puts each slot's parts in the mesh's order.
Offers sort_parts(const Site& site, const Assignment& current);

// Changes as little as possible so that `port` has this sharding.
Assignment adopt(const Site& site, const Assignment& current, const Port& port, const Sharding& sharding);

}  // namespace meshcut::solver
