#include "elimination.h"

#include <algorithm>
#include <limits>
#include <set>
#include <span>
#include <tuple>

namespace meshcut::solver {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

class Eliminator {
 public:
  Eliminator(const std::vector<int>& choices, const std::vector<int>& order, std::size_t table_limit, Arena& arena)
      : choices_(choices),
        order_(order),
        table_limit_(table_limit),
        arena_(arena),
        turn_(order.size()),
        buckets_(order.size(), &arena) {
    for (std::size_t turn = 0; turn < order.size(); ++turn) turn_[order[turn]] = turn;
  }

  // A table waits in the bucket of whichever of its variables goes first.
  void add(Table table) {
    if (table.variables.empty()) return;
    const int first = std::ranges::min(table.variables, {}, [&](int variable) { return turn_[variable]; });
    auto& bucket = buckets_[first];  // largest first
    auto smaller =
        std::ranges::find_if(bucket, [&](const Table& other) { return other.costs.size() < table.costs.size(); });
    bucket.insert(smaller, std::move(table));
  }

  std::vector<int> solve() {
    for (int variable : order_)
      if (!buckets_[variable].empty()) eliminate(variable);
    std::vector<int> chosen(order_.size());
    for (auto variable = order_.rbegin(); variable != order_.rend(); ++variable) choose(*variable, chosen);
    return chosen;
  }

 private:
  // Some of a bucket's tables, and their sum. Its eliminated variable changes slowest, so that the loops vectorise.
  struct Piece {
    std::vector<int> others;
    std::size_t rows;  // how many choices `others` have together
    std::vector<const Table*> tables;
    std::vector<double> sum;
    std::vector<double> best;  // for each choice of the eliminated variable
  };

  // The pieces' buffers are used again for every variable.
  std::span<Piece> divide(int variable) {
    std::size_t count = 0;
    for (const Table& table : buckets_[variable]) {
      auto is_new_to = [&](const Piece& piece, int other) {
        return other != variable && std::ranges::find(piece.others, other) == piece.others.end();
      };
      auto fits = [&](const Piece& piece) {
        std::size_t rows = piece.rows;
        for (int other : table.variables) rows *= is_new_to(piece, other) ? choices_[other] : 1;
        return rows == piece.rows || rows * choices_[variable] <= table_limit_;
      };
      const std::size_t index = std::find_if(pieces_.begin(), pieces_.begin() + count, fits) - pieces_.begin();
      if (index == pieces_.size()) pieces_.emplace_back();
      Piece& piece = pieces_[index];
      if (index == count) {
        ++count;
        piece.others.clear();
        piece.tables.clear();
        piece.rows = 1;
      }
      for (int other : table.variables) {
        if (!is_new_to(piece, other)) continue;
        piece.others.push_back(other);
        piece.rows *= choices_[other];
      }
      piece.tables.push_back(&table);
    }
    // In this order, the table that a piece leaves lies in the order of the sum that it will be added to.
    for (Piece& piece : std::span(pieces_.data(), count))
      std::ranges::sort(piece.others, {}, [&](int other) { return turn_[other]; });
    return {pieces_.data(), count};
  }

  std::size_t stride_of(int variable, const Table& table) const {
    std::size_t stride = 1;
    for (auto other = table.variables.rbegin(); other != table.variables.rend(); stride *= choices_[*other++])
      if (*other == variable) return stride;
    return 0;
  }

  void add_up(Piece& piece, int variable) {
    piece.sum.assign(piece.rows * choices_[variable], 0);
    starts_.resize(piece.rows);
    for (const Table* table : piece.tables) {
      // The last variables make a run of rows that lie side by side in this table, or that all have one entry of it.
      auto other = piece.others.rbegin();
      const bool is_repeated = other != piece.others.rend() && stride_of(*other, *table) == 0;
      std::size_t run = 1;
      while (other != piece.others.rend() && stride_of(*other, *table) == (is_repeated ? 0 : run))
        run *= choices_[*other++];
      // Where each run starts in this table, built up one variable at a time.
      std::size_t runs = 1;
      starts_[0] = 0;
      for (; other != piece.others.rend(); runs *= choices_[*other++]) {
        const std::size_t stride = stride_of(*other, *table);
        for (std::size_t i = runs; i < runs * choices_[*other]; ++i) starts_[i] = starts_[i - runs] + stride;
      }
      const std::size_t step = stride_of(variable, *table);
      double* __restrict sum = piece.sum.data();
      for (int choice = 0; choice < choices_[variable]; ++choice) {
        const double* __restrict costs = table->costs.data() + choice * step;
        for (std::size_t i = 0; i < runs; ++i, sum += run)
          for (std::size_t row = 0; row < run; ++row) sum[row] += costs[starts_[i] + (is_repeated ? 0 : row)];
      }
    }
  }

  void eliminate(int variable) {
    const std::span<Piece> pieces = divide(variable);
    // Shifting cost between pieces, so that all rank the variable's choices alike, loses much less by the split.
    mean_.assign(choices_[variable], 0);
    for (Piece& piece : pieces) {
      add_up(piece, variable);
      piece.best.assign(choices_[variable], 0);
      for (int choice = 0; pieces.size() > 1 && choice < choices_[variable]; ++choice) {
        piece.best[choice] = std::ranges::min(std::span(piece.sum).subspan(choice * piece.rows, piece.rows));
        mean_[choice] += piece.best[choice] / static_cast<double>(pieces.size());
      }
    }
    for (const Piece& piece : pieces) {
      Table rest({}, arena_);
      rest.variables.assign(piece.others.begin(), piece.others.end());
      rest.costs.assign(piece.rows, kInfinity);
      for (int choice = 0; choice < choices_[variable]; ++choice) {
        const double shift = mean_[choice] - piece.best[choice];
        const double* sum = piece.sum.data() + choice * piece.rows;
        for (std::size_t row = 0; row < piece.rows; ++row)
          rest.costs[row] = std::min(rest.costs[row], sum[row] + shift);
      }
      add(std::move(rest));
    }
  }

  void choose(int variable, std::vector<int>& chosen) {
    totals_.assign(choices_[variable], 0);
    for (const Table& table : buckets_[variable]) {
      std::size_t start = 0;  // The variable's own choice is still 0.
      for (int other : table.variables) start = start * choices_[other] + chosen[other];
      const std::size_t step = stride_of(variable, table);
      for (int choice = 0; choice < choices_[variable]; ++choice) totals_[choice] += table.costs[start + choice * step];
    }
    double least = kInfinity;
    for (int choice = 0; choice < choices_[variable]; ++choice)
      if (totals_[choice] < least) least = totals_[choice], chosen[variable] = choice;
  }

  const std::vector<int>& choices_;
  const std::vector<int>& order_;
  std::size_t table_limit_;
  Arena& arena_;
  std::vector<std::size_t> turn_;
  std::pmr::vector<std::pmr::vector<Table>> buckets_;
  std::vector<Piece> pieces_;
  std::vector<double> mean_, totals_;
  std::vector<std::size_t> starts_;
};

}  // namespace

std::vector<int> elimination_order(int variables, const std::vector<std::pair<int, int>>& edges) {
  // Beyond this many neighbours the tables are made in pieces anyway, so their links are not worth tracking.
  constexpr std::size_t kMostTracked = 24;
  std::vector<std::set<int>> neighbours(variables);
  for (auto [one, other] : edges) {
    if (one == other) continue;
    neighbours[one].insert(other);
    neighbours[other].insert(one);
  }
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
  for (int variable = 0; variable < variables; ++variable) {
    ranks[variable] = {0, 0, variable};
    rerank(variable);
  }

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
                          std::size_t table_limit, Arena& arena) {
  Eliminator eliminator(choices, order, table_limit, arena);
  for (Table& table : tables) {
    // A variable with one choice adds nothing to the index, and must not link the variables around it.
    std::erase_if(table.variables, [&](int variable) { return choices[variable] == 1; });
    eliminator.add(std::move(table));
  }
  return eliminator.solve();
}

}  // namespace meshcut::solver
