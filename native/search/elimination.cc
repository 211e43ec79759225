#include "elimination.h"

#include <algorithm>
#include <limits>
#include <set>
#include <tuple>

namespace meshcut::search {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

class Eliminator {
 public:
  Eliminator(const std::vector<int>& choices, const std::vector<int>& order, std::size_t table_limit)
      : choices_(choices), order_(order), table_limit_(table_limit), turn_(order.size()), buckets_(order.size()) {
    for (std::size_t turn = 0; turn < order.size(); ++turn) turn_[order[turn]] = turn;
  }

  // A table waits in the bucket of whichever of its variables goes first.
  void add(Table table) {
    if (table.variables.empty()) return;
    const int first = std::ranges::min(table.variables, {}, [&](int variable) { return turn_[variable]; });
    buckets_[first].push_back(std::move(table));
  }

  std::vector<int> solve() {
    for (int variable : order_) eliminate(variable);
    std::vector<int> chosen(order_.size());
    for (auto variable = order_.rbegin(); variable != order_.rend(); ++variable) choose(*variable, chosen);
    return chosen;
  }

 private:
  struct Piece {
    std::vector<int> variables;  // the eliminated one is last
    std::vector<const Table*> tables;
  };

  std::size_t entries(const std::vector<int>& variables) const {
    std::size_t product = 1;
    for (int variable : variables) product *= choices_[variable];
    return product;
  }

  std::vector<Piece> pieces(int variable) const {
    std::vector<const Table*> tables;
    for (const Table& table : buckets_[variable]) tables.push_back(&table);
    std::ranges::stable_sort(tables, std::greater{}, [](const Table* table) { return table->costs.size(); });
    std::vector<Piece> pieces;
    for (const Table* table : tables) {
      for (std::size_t index = 0;; ++index) {
        if (index == pieces.size()) pieces.push_back({{variable}, {}});
        std::vector<int> joined = pieces[index].variables;
        for (int other : table->variables)
          if (std::ranges::find(joined, other) == joined.end()) joined.insert(joined.begin(), other);
        if (!pieces[index].tables.empty() && entries(joined) > std::max(table_limit_, entries(pieces[index].variables)))
          continue;
        pieces[index].variables = std::move(joined);
        pieces[index].tables.push_back(table);
        break;
      }
    }
    return pieces;
  }

  std::size_t stride_of(int variable, const Table& table) const {
    std::size_t stride = 1;
    for (auto other = table.variables.rbegin(); other != table.variables.rend(); stride *= choices_[*other++])
      if (*other == variable) return stride;
    return 0;
  }

  Table summed(const Piece& piece) {
    Table sum{piece.variables, std::vector<double>(entries(piece.variables))};
    const std::size_t row = choices_[piece.variables.back()];
    for (const Table* table : piece.tables) {
      // Where each row of the sum starts in this table, built up one variable at a time.
      starts_.assign(1, 0);
      for (auto variable = piece.variables.rbegin() + 1; variable != piece.variables.rend(); ++variable) {
        const std::size_t stride = stride_of(*variable, *table), known = starts_.size();
        starts_.resize(known * choices_[*variable]);
        for (std::size_t index = known; index < starts_.size(); ++index) starts_[index] = starts_[index - known] + stride;
      }
      const std::size_t step = stride_of(piece.variables.back(), *table);
      double* out = sum.costs.data();
      for (std::size_t start : starts_)
        for (std::size_t choice = 0; choice < row; ++choice) *out++ += table->costs[start + choice * step];
    }
    return sum;
  }

  void eliminate(int variable) {
    const std::size_t row = choices_[variable];
    std::vector<Table> sums;
    for (const Piece& piece : pieces(variable)) sums.push_back(summed(piece));
    // Shifting cost between pieces, so that all rank the variable's choices alike, loses much less by the split.
    std::vector<std::vector<double>> best(sums.size(), std::vector<double>(row, sums.size() > 1 ? kInfinity : 0));
    std::vector<double> mean(row);
    for (std::size_t piece = 0; sums.size() > 1 && piece < sums.size(); ++piece) {
      for (std::size_t start = 0; start < sums[piece].costs.size(); start += row)
        for (std::size_t choice = 0; choice < row; ++choice)
          best[piece][choice] = std::min(best[piece][choice], sums[piece].costs[start + choice]);
      for (std::size_t choice = 0; choice < row; ++choice)
        mean[choice] += best[piece][choice] / static_cast<double>(sums.size());
    }
    for (std::size_t piece = 0; piece < sums.size(); ++piece) {
      const Table& sum = sums[piece];
      Table rest{{sum.variables.begin(), sum.variables.end() - 1}, std::vector<double>(sum.costs.size() / row, kInfinity)};
      for (std::size_t index = 0; index < rest.costs.size(); ++index)
        for (std::size_t choice = 0; choice < row; ++choice)
          rest.costs[index] =
              std::min(rest.costs[index], sum.costs[index * row + choice] + (mean[choice] - best[piece][choice]));
      add(std::move(rest));
    }
  }

  void choose(int variable, std::vector<int>& chosen) const {
    double least = kInfinity;
    int best = 0;
    for (chosen[variable] = 0; chosen[variable] < choices_[variable]; ++chosen[variable]) {
      double cost = 0;
      for (const Table& table : buckets_[variable]) {
        std::size_t index = 0;
        for (int other : table.variables) index = index * choices_[other] + chosen[other];
        cost += table.costs[index];
      }
      if (cost < least) least = cost, best = chosen[variable];
    }
    chosen[variable] = best;
  }

  const std::vector<int>& choices_;
  const std::vector<int>& order_;
  std::size_t table_limit_;
  std::vector<std::size_t> turn_;
  std::vector<std::vector<Table>> buckets_;
  std::vector<std::size_t> starts_;
};

}  // namespace

std::vector<int> elimination_order(int variables, const std::vector<std::pair<int, int>>& links) {
  // Beyond this many neighbours the tables are made in pieces anyway, so their links are not worth tracking.
  constexpr std::size_t kMostTracked = 24;
  std::vector<std::set<int>> neighbours(variables);
  for (auto [one, other] : links)
    if (one != other) neighbours[one].insert(other), neighbours[other].insert(one);
  auto new_links = [&](int variable) {
    if (neighbours[variable].size() > kMostTracked) return neighbours[variable].size() * neighbours[variable].size();
    std::size_t count = 0;
    for (int one : neighbours[variable])
      for (int other : neighbours[variable]) count += one < other && !neighbours[one].contains(other);
    return count;
  };
  using Rank = std::tuple<std::size_t, std::size_t, int>;
  std::vector<Rank> ranks(variables);
  std::set<Rank> waiting;
  auto rerank = [&](int variable) {
    waiting.erase(ranks[variable]);
    waiting.insert(ranks[variable] = {new_links(variable), neighbours[variable].size(), variable});
  };
  for (int variable = 0; variable < variables; ++variable) ranks[variable] = {0, 0, variable}, rerank(variable);

  std::vector<int> order;
  while (!waiting.empty()) {
    const int variable = std::get<2>(waiting.extract(waiting.begin()).value());
    order.push_back(variable);
    for (int one : neighbours[variable]) {
      neighbours[one].erase(variable);
      for (int other : neighbours[variable])
        if (one != other && neighbours[variable].size() <= kMostTracked) neighbours[one].insert(other);
    }
    for (int one : neighbours[variable]) rerank(one);
  }
  return order;
}

std::vector<int> minimise(const std::vector<int>& choices, std::vector<Table> tables, const std::vector<int>& order,
                          std::size_t table_limit) {
  Eliminator eliminator(choices, order, table_limit);
  for (Table& table : tables) {
    // A variable with one choice adds nothing to the index, and must not link the variables around it.
    std::erase_if(table.variables, [&](int variable) { return choices[variable] == 1; });
    eliminator.add(std::move(table));
  }
  return eliminator.solve();
}

}  // namespace meshcut::search
