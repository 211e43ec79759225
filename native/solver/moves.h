// A move offers each node a few candidate strategies besides its current one. The functions here list those candidates.
#pragma once

#include <optional>
#include <vector>

#include "model.h"

namespace meshcut::solver {

using Candidates = std::vector<Assignment>;

enum class Place { kMinor, kMajor, kMeshOrder };  // Where a sub-axis goes among those that a slot has already.

// Returns the strategy that has only the sub-axes which constraints require.
Assignment required_strategy(const Node& node);

// Returns the strategy, or its nearest valid form, or nothing if it has none.
std::optional<Assignment> made_valid(const Network& network, const Node& node, Assignment strategy);

// Returns the strategies that give these sub-axes to any one slot, or to none.
Candidates reassign(const Network& network, const Node& node, const Assignment& current,
                    const std::vector<int>& sub_axes, Place place);

// Returns the strategies in which two sub-axes have swapped places.
Candidates swap_sub_axes(const Node& node, const Assignment& current, int one, int other);

// Returns the strategy with each slot's sub-axes in the mesh's order.
Candidates sort_sub_axes(const Node& node, const Assignment& current);

// Returns the strategy in which each mesh axis has the same places in each slot, but its sub-axes are in order there.
Candidates sort_within_axes(const Slots& axes, const Node& node, const Assignment& current);

// Returns the nearest strategy in which `port` has this sharding.
Assignment adopt(const Node& node, const Assignment& current, const Port& port, const Sharding& sharding);

}  // namespace meshcut::solver
