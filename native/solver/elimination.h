// Minimises a sum of tables over discrete variables, by eliminating the variables one at a time.
#pragma once

#include <memory_resource>
#include <utility>
#include <vector>

namespace meshcut::solver {

// A move makes thousands of small tables and drops them all together, so they come from one arena.
using Arena = std::pmr::monotonic_buffer_resource;

constexpr std::size_t kTableLimit = 8192;  // With less, the search got stuck on transformer layers.

struct Table {
  Table(std::initializer_list<int> variables, Arena& arena) : variables(variables, &arena), costs(&arena) {}

  std::pmr::vector<int> variables;
  std::pmr::vector<double> costs;  // row-major: the last variable changes fastest
};

// Orders the variables by the minimum-fill heuristic, which keeps the tables small.
std::vector<int> elimination_order(int variables, const std::vector<std::pair<int, int>>& edges);

// Returns a choice for each variable. It is the exact minimum unless a table would have had more than
// `table_limit` entries. Such a table is made in pieces that agree on the eliminated variable ("mini-buckets").
std::vector<int> minimise(const std::vector<int>& choices, std::vector<Table> tables, const std::vector<int>& order,
                          std::size_t table_limit, Arena& arena);

}  // namespace meshcut::solver
