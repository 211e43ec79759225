#include "labels.h"

#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "parallel.h"

namespace meshcut::solver {
namespace {

// A pass of the relaxation looks at every label and every pair of labels. With this many pairs it takes about 30 ms.
constexpr double kMostPairs = 1e8;
constexpr double kMostLabels = kMostPairs / 25;

double power(int base, int exponent) {
  if (base == 2) return static_cast<double>(1 << exponent);
  double result = 1;
  while (exponent-- > 0) result *= base;
  return result;
}

// What one transfer does, in the terms of cost.cc. In each pair, the first is between machines and the second inside.
struct Transfer {
  double terms[2] = {1, 1};  // How many devices' terms are added up.
  double moved[2] = {1, 1};  // Over how many devices blocks change places.
  int involved[2] = {0, 0};  // How many sub-axes those two take.
  double partners = 1;
  double machine_share = 1;  // The fraction of its block that a device fetches on behalf of its machine.
};

// Restates `seconds` in cost.cc, for a transfer that leaves blocks of `bytes`.
double seconds(const Network& network, const Transfer& step, double bytes, double skew) {
  if (!step.involved[0] && !step.involved[1]) return 0.0;
  const double received = bytes * (step.terms[0] * step.terms[1] - 1 / (step.moved[0] * step.moved[1]));
  const double crossing =
      std::min(received, bytes * std::min(1.0, step.machine_share) * (step.terms[0] - 1 / step.moved[0]));
  const double ring_bytes_per_s = network.inside.bytes_per_s * (network.torus.empty() ? 1 : 2);
  const double inside_bytes_per_s = std::max(ring_bytes_per_s, network.between.bytes_per_s);
  const Link& slowest = step.involved[0] ? network.between : network.inside;
  return skew * (crossing / network.between.bytes_per_s + (received - crossing) / inside_bytes_per_s) +
         rounds(step.involved[1]) * network.inside.latency_s + rounds(step.involved[0]) * network.between.latency_s +
         (step.partners - 1) * kMessageFractionOfRound * slowest.latency_s;
}

bool is_same_reduction(const Model& model, const Edge& edge) {
  return model.nodes[edge.producer].ports[edge.producer_port].reduce_op ==
         model.nodes[edge.consumer].ports[edge.consumer_port].reduce_op;
}

// Returns whether a constraint gives some factor a sub-axis that it could do without and still be split completely.
bool requires_empty_blocks(const Model& model) {
  const std::vector<int>& sizes = model.network.sub_axis_sizes;
  for (const Node& node : model.nodes)
    for (const Slot& slot : node.slots) {
      std::int64_t shards = 1, smallest = std::numeric_limits<int>::max();
      for (int sub_axis : slot.required.value_or(std::vector<int>{}))
        shards *= sizes[sub_axis], smallest = std::min<std::int64_t>(smallest, sizes[sub_axis]);
      if (slot.size && shards / smallest >= slot.size) return true;
    }
  return false;
}

}  // namespace

Labels::Labels(const Model& model, const std::vector<int>& kinds, int most_tracked)
    : model_(model), kind_of_(kinds), allows_empty_blocks_(requires_empty_blocks(model)) {
  // Sub-axes between machines cost most, so they come first. Tracking only some of those inside would gain little.
  std::vector<int> ranked(model.network.sub_axis_sizes.size());
  std::iota(ranked.begin(), ranked.end(), 0);
  const auto inside = std::ranges::stable_partition(
      ranked, [&](int sub_axis) { return !(model.network.inside_sub_axes & bit(sub_axis)); });
  const auto between = inside.begin() - ranked.begin();
  for (auto count = std::min<std::ptrdiff_t>(most_tracked, std::ssize(ranked)); count >= 0; --count) {
    if (between > 0 && between < count && count < std::ssize(ranked)) continue;
    track({ranked.begin(), ranked.begin() + count});
    if (count > 0 && most_labels() > kMostLabels) continue;
    list_kinds();
    if (pairs() <= kMostPairs) break;
  }
  tabulate_reshards();
}

void Labels::track(const std::vector<int>& sub_axes) {
  const Network& network = model_.network;
  tracked_ = 0, classes_.clear(), class_of_.assign(network.sub_axis_sizes.size(), -1);
  for (int sub_axis : sub_axes) {
    const int size = network.sub_axis_sizes[sub_axis];
    const bool is_inside = network.inside_sub_axes & bit(sub_axis);
    auto found =
        std::ranges::find_if(classes_, [&](auto& each) { return each.size == size && each.is_inside == is_inside; });
    if (found == classes_.end()) found = classes_.insert(found, {size, is_inside, 0});
    ++found->members;
    class_of_[sub_axis] = static_cast<int>(found - classes_.begin());
    tracked_ |= bit(sub_axis);
  }
  untracked_shards_ = network.num_shards((bit(static_cast<int>(class_of_.size())) - 1) & ~tracked_);
}

// Returns how many labels the nodes would have in all if every one were possible, without listing them.
double Labels::most_labels() const {
  double total = 0;
  for (const Node& node : model_.nodes) {
    const auto open = std::ranges::count_if(node.slots, [](const Slot& slot) { return !slot.required; });
    double ways = 1;
    for (const Class& each : classes_)
      for (int member = 1; member <= each.members; ++member) ways *= static_cast<double>(open + member) / member;
    total += ways;
  }
  return total;
}

double Labels::pairs() const {
  double total = 0;
  for (const Edge& edge : model_.edges)
    total += static_cast<double>(at(edge.producer, edge.producer_port).counts.size() *
                                 at(edge.consumer, edge.consumer_port).counts.size());
  return total;
}

void Labels::list_kinds() {
  kinds_.clear(), port_sets_.clear(), port_set_numbers_.clear();
  for (std::size_t index = 0; index < model_.nodes.size(); ++index) {
    if (kind_of_[index] < std::ssize(kinds_)) continue;
    const Node& node = model_.nodes[index];
    Kind& kind = kinds_.emplace_back();
    kind.labels = labels_of(node);
    for (const Counts& label : kind.labels) {
      double fraction = 1 / static_cast<double>(untracked_shards_), own_s = 0;
      for (int slot = 0; slot < std::ssize(node.slots); ++slot) {
        const std::int64_t size = node.slots[slot].size, count = shards(label, slot);
        if (count == 1 || size == 0) continue;
        fraction *= static_cast<double>((size + count - 1) / count) / static_cast<double>(size);
        own_s += own_traffic_seconds(node, label, slot);
      }
      kind.fraction_of_work.push_back(fraction);
      kind.own_traffic_s.push_back(own_s);
    }
    add_ports(node, kind);
  }
}

std::vector<Counts> Labels::labels_of(const Node& node) const {
  const std::size_t classes = classes_.size();
  Counts label(node.slots.size() * classes);
  std::vector<int> left;
  for (const Class& each : classes_) left.push_back(each.members);
  for (std::size_t slot = 0; slot < node.slots.size(); ++slot)
    for (int sub_axis : node.slots[slot].required.value_or(std::vector<int>{}))
      if (const int each = class_of_[sub_axis]; each >= 0) ++label[slot * classes + each], --left[each];

  auto is_overfull = [&](std::size_t slot) {
    const std::int64_t size = node.slots[slot].size, count = shards(label, slot);
    if (allows_empty_blocks_ || size == 0 || count == 1) return false;
    for (std::size_t each = 0; each < classes; ++each)
      if (label[slot * classes + each] && count / classes_[each].size < size) return false;
    return true;
  };
  std::vector<Counts> labels;
  auto fill_from = [&](auto& self, std::size_t position) -> void {
    if (position == label.size()) {
      if (is_possible(node, label)) labels.push_back(label);
      return;
    }
    const std::size_t slot = position / classes;
    if (node.slots[slot].required) return self(self, position + classes);
    int& available = left[position % classes];
    for (; available >= 0 && !is_overfull(slot); --available, ++label[position]) self(self, position + 1);
    available += std::exchange(label[position], 0);
  };
  fill_from(fill_from, 0);
  return labels;
}

// Returns whether the untracked sub-axes could complete the label to a strategy that the node's rule allows.
bool Labels::is_possible(const Node& node, const Counts& label) const {
  for (const auto& dim : node.compound_dims) {
    std::int64_t lacking = 1;  // The untracked shards that it would take to fill the factors so far.
    for (int slot : dim) {
      const std::int64_t count = shards(label, slot);
      if (count > 1 && lacking > untracked_shards_) return false;
      lacking = std::min(untracked_shards_ + 1, lacking * ((node.slots[slot].size + count - 1) / count));
    }
  }
  for (std::size_t slot = 0; slot < node.slots.size(); ++slot)
    if (std::isinf(least_comm_fraction(node.slots[slot], shards(label, slot)))) return false;
  return true;
}

void Labels::add_ports(const Node& node, Kind& kind) {
  for (const Port& port : node.ports) {
    std::map<Counts, int> numbers;
    std::vector<const int*> places;
    for (const Counts& label : kind.labels) places.push_back(&numbers[port_counts(port, label)]);
    PortLabels set{port.type, port.reduce_op, {}, {}, {}};
    for (auto& [counts, number] : numbers) {
      number = static_cast<int>(set.counts.size());
      set.counts.push_back(counts);
      set.block_bytes.push_back(block_bytes(port, counts));
      set.complete_bytes.push_back(complete_bytes(port.type, counts));
    }
    auto& of_label = kind.port_labels.emplace_back();
    for (const int* place : places) of_label.push_back(*place);
    const auto [entry, is_new] =
        port_set_numbers_.try_emplace({port.type, port.type.widening(port.reduce_op), set.counts}, port_sets_.size());
    if (is_new) port_sets_.push_back(std::move(set));
    kind.port_sets.push_back(entry->second);
  }
}

void Labels::tabulate_reshards() {
  for (const Edge& edge : model_.edges)
    reshards_of_.push_back(&reshards_[{kind(edge.producer).port_sets[edge.producer_port],
                                       kind(edge.consumer).port_sets[edge.consumer_port],
                                       is_same_reduction(model_, edge), edge.exposure}]);
  std::vector<decltype(reshards_)::value_type*> entries;
  for (auto& entry : reshards_) entries.push_back(&entry);
  constexpr double kPairsPerThread = 1e6;
  const auto threads = static_cast<std::size_t>(1 + pairs() / kPairsPerThread);
  in_parallel(entries.size(), threads, [&](std::size_t index) {
    auto& [key, table] = *entries[index];
    const PortLabels &from = port_sets_[std::get<0>(key)], &to = port_sets_[std::get<1>(key)];
    const int rows = static_cast<int>(from.counts.size()), columns = static_cast<int>(to.counts.size());
    table.seconds[0].resize(rows * columns), table.seconds[1].resize(rows * columns);
    table.same[0].assign(rows, -1), table.same[1].assign(columns, -1);
    for (int row = 0; row < rows; ++row) {
      const double wider = widening(from.type, from.reduce_op, from.counts[row]);
      for (int column = 0; column < columns; ++column) {
        const double least =
            least_reshard_seconds(from.type.rank(), from.counts[row], from.complete_bytes[row], to.counts[column],
                                  to.complete_bytes[column], wider, std::get<2>(key), std::get<3>(key));
        table.seconds[0][row * columns + column] = table.seconds[1][column * rows + row] = static_cast<float>(least);
        if (least == 0 && from.counts[row] == to.counts[column]) table.same[0][row] = column, table.same[1][column] = row;
      }
    }
  });
}

std::int64_t Labels::shards(const Counts& counts, std::size_t slot) const {
  double product = 1;
  for (std::size_t each = 0; each < classes_.size(); ++each)
    product *= power(classes_[each].size, counts[slot * classes_.size() + each]);
  return static_cast<std::int64_t>(product);
}

Counts Labels::port_counts(const Port& port, const Counts& label) const {
  const std::size_t classes = classes_.size();
  Counts counts((port.type.rank() + 1) * classes);
  for (int dim = 0; dim <= port.type.rank(); ++dim)
    for (int slot : dim < port.type.rank() ? port.dims[dim] : port.partial)
      for (std::size_t each = 0; each < classes; ++each) counts[dim * classes + each] += label[slot * classes + each];
  return counts;
}

double Labels::widening(const ArrayType& type, int reduce_op, const Counts& counts) const {
  return shards(counts, type.rank()) > 1 ? type.widening(reduce_op) : 1;
}

double Labels::block_bytes(const Port& port, const Counts& counts) const {
  return widening(port.type, port.reduce_op, counts) * complete_bytes(port.type, counts);
}

double Labels::complete_bytes(const ArrayType& type, const Counts& counts) const {
  double elements = 1;
  for (int dim = 0; dim < type.rank(); ++dim) {
    const std::int64_t count = shards(counts, dim);
    elements *= static_cast<double>((type.shape[dim] + count - 1) / count);
  }
  return type.item_bytes * elements / static_cast<double>(untracked_shards_);
}

// Returns the least that an operation sends by itself, if the slot has this many tracked shards and any untracked ones.
double Labels::least_comm_fraction(const Slot& slot, std::int64_t shards) const {
  if (shards == 1 || slot.comm_fraction.empty()) return 0;
  double least = std::numeric_limits<double>::infinity();
  for (auto [count, fraction] : slot.comm_fraction)
    if (count % shards == 0 && untracked_shards_ % (count / shards) == 0) least = std::min(least, fraction);
  return least;
}

// Restates Costs::own_traffic_seconds.
double Labels::own_traffic_seconds(const Node& node, const Counts& label, int slot) const {
  const double fraction = least_comm_fraction(node.slots[slot], shards(label, slot));
  int sub_axes = 0;
  bool crosses = false;
  for (std::size_t each = 0; each < classes_.size(); ++each) {
    sub_axes += label[slot * classes_.size() + each];
    crosses |= label[slot * classes_.size() + each] && !classes_[each].is_inside;
  }
  const Link& link = crosses ? model_.network.between : model_.network.inside;
  const int rounds = node.slots[slot].is_overlapped ? 0 : sub_axes;
  double total = 0;
  for (const Port& port : node.ports) {
    const auto has_slot = [&](const std::vector<int>& dim) { return std::ranges::find(dim, slot) != dim.end(); };
    if (fraction > 0 && port.is_operand && std::ranges::any_of(port.dims, has_slot))
      total += fraction * block_bytes(port, port_counts(port, label)) / link.bytes_per_s + rounds * link.latency_s;
  }
  return total;
}

// Restates `reshard_seconds` in cost.cc, for the best alignment that the counts allow. That is the cheaper of a direct
// transfer, and a reduce-scatter followed by a gather. What is sent while it is partial is `widening` times as large.
double Labels::least_reshard_seconds(int rank, const Counts& from, double from_bytes, const Counts& to, double to_bytes,
                                     double widening, bool is_same_reduction, Exposure exposure) const {
  struct Change {
    int summed, lacking, unused;
  };
  const std::size_t classes = classes_.size();
  bool splits_rows = false;
  for (std::size_t each = 0; each < classes; ++each) splits_rows |= from[each] || to[each];
  const Network& network = model_.network_for(exposure, splits_rows);
  std::array<Change, kMaxSubAxes> changes;
  Transfer direct, scatter, gather;
  direct.machine_share = scatter.machine_share = 1 / static_cast<double>(network.num_shards(network.inside_sub_axes & tracked_));
  double from_shards = 1, to_shards = 1, gather_bytes = to_bytes;
  for (std::size_t each = 0; each < classes; ++each) {
    const auto [size, is_inside, members] = classes_[each];
    int moved = 0, lacking = 0, split = 0;
    for (int dim = 0; dim < rank; ++dim) {
      const int held = from[dim * classes + each], wanted = to[dim * classes + each];
      moved += std::max(0, held - wanted), lacking += std::max(0, wanted - held), split += held;
    }
    const int partial = from[rank * classes + each];
    const int summed = partial - (is_same_reduction ? std::min<int>(partial, to[rank * classes + each]) : 0);
    if (summed < partial) gather_bytes = widening * to_bytes;
    changes[each] = {summed, lacking, members - split - partial};
    gather.partners = direct.partners *= power(size, std::max(0, lacking + split - members));
    gather.moved[is_inside] = direct.moved[is_inside] *= power(size, moved);
    scatter.terms[is_inside] = direct.terms[is_inside] *= power(size, summed);
    direct.involved[is_inside] += summed + moved;
    scatter.involved[is_inside] += summed;
    gather.involved[is_inside] += moved;
    from_shards *= power(size, split), to_shards *= power(size, split - moved + lacking);
    direct.machine_share *= is_inside ? power(size, split - moved + lacking) : 1;
    scatter.machine_share *= is_inside ? power(size, split + summed) : 1;
  }
  gather.machine_share = direct.machine_share;
  const double skew = untracked_shards_ > 1 ? 1 : std::max(1.0, from_bytes * from_shards / (to_bytes * to_shards));
  double least = seconds(network, direct, widening * to_bytes, skew);

  // On the way to a reduce-scatter, unused sub-axes may slice the block, but take places that summed ones could have.
  auto try_slices = [&](auto& self, std::size_t each, const Transfer& first, const Transfer& second, double bytes) {
    if (each == classes) {
      least = std::min(least, seconds(network, first, bytes, 1) + seconds(network, second, gather_bytes, 1));
      return;
    }
    const auto [summed, lacking, unused] = changes[each];
    const auto [size, is_inside, members] = classes_[each];
    const int most = std::min(unused, lacking);
    for (int sliced = std::clamp(lacking - summed, 0, most); sliced <= most; ++sliced) {
      Transfer sliced_first = first, sliced_second = second;
      const int spare = std::max(0, summed + sliced - lacking);
      sliced_first.machine_share *= is_inside ? power(size, sliced) : 1;
      sliced_second.moved[is_inside] *= power(size, spare);
      sliced_second.involved[is_inside] += spare;
      self(self, each + 1, sliced_first, sliced_second, bytes / power(size, sliced));
    }
  };
  const double terms = direct.terms[0] * direct.terms[1];
  if (terms > 1) try_slices(try_slices, 0, scatter, gather, widening * from_bytes / terms);
  return least;
}

std::vector<double> Labels::least_edge_seconds(const Choice& choice) const {
  auto counts_at = [&](int node, int port) {
    Counts label(model_.nodes[node].slots.size() * classes_.size());
    for (auto [slot, sub_axis] : choice[node].entries())
      if (class_of_[sub_axis] >= 0) ++label[slot * classes_.size() + class_of_[sub_axis]];
    return port_counts(model_.nodes[node].ports[port], label);
  };
  std::vector<double> least;
  for (const Edge& edge : model_.edges) {
    const Port& port = model_.nodes[edge.producer].ports[edge.producer_port];
    const ArrayType& type = port.type;
    const Counts from = counts_at(edge.producer, edge.producer_port), to = counts_at(edge.consumer, edge.consumer_port);
    least.push_back(edge.trips * least_reshard_seconds(type.rank(), from, complete_bytes(type, from), to,
                                                       complete_bytes(type, to), widening(type, port.reduce_op, from),
                                                       is_same_reduction(model_, edge), edge.exposure));
  }
  return least;
}

}  // namespace meshcut::solver
