// Minimises a sum of tables over discrete variables, by eliminating the variables one at a time.
#pragma once

#include <utility>
#include <vector>

namespace meshcut::search {

struct Table {
  std::vector<int> variables;
  std::vector<double> costs;  // row-major: the last variable changes fastest
};

// Few neighbours first, which keeps the tables small.
std::vector<int> elimination_order(int variables, const std::vector<std::pair<int, int>>& links);

// Returns a choice for each variable. It is the exact minimum unless a table would have had more than
// `table_limit` entries. Such a table is made in pieces that agree on the eliminated variable ("mini-buckets").
std::vector<int> minimise(const std::vector<int>& choices, std::vector<Table> tables, const std::vector<int>& order,
                          std::size_t table_limit);

}  // namespace meshcut::search
