// The labels of the relaxation (relaxation.h), and what each label and each pair of labels costs at least.
//
// Sub-axes of one size on one kind of link are interchangeable, and form a *class*. A *label* is a strategy that only
// says how many sub-axes of each class a slot has. With six sub-axes of size 2 between machines, a matmul has 84 labels:
//
//     strategy   m <- (a, c)   k <- (b)   n <- ()          label   m: 2   k: 1   n: 0
//
// An edge costs what it would if its two ends lined their sub-axes up as well as their labels allow. Sub-axes that are
// not *tracked* are assumed to divide every array and all arithmetic evenly, and to send for nothing. Both assumptions
// can only lower a cost, so the cheapest labelling is a lower bound on the cheapest choice of strategies.
#pragma once

#include <map>
#include <vector>

#include "model.h"

namespace meshcut::solver {

// How many sub-axes of each class there are in each slot, or in each dimension of an array and then in its partial sum.
// The class is the index that changes fastest.
using Counts = std::vector<std::int8_t>;

class Labels {
 public:
  // The distinct counts that the labels of a node give to one of its ports.
  struct PortLabels {
    ArrayType type;
    int reduce_op;
    std::vector<Counts> counts;
    std::vector<double> block_bytes;
    std::vector<double> complete_bytes;  // What each block would take if its terms were no wider than its elements.
  };

  // The labels of all the nodes that have the same slots and ports.
  struct Kind {
    std::vector<Counts> labels;
    std::vector<double> fraction_of_work, own_traffic_s;  // Indexed by label.
    std::vector<int> port_sets;                           // For each port, a position in `port_sets_`.
    std::vector<std::vector<int>> port_labels;            // For each port and label, a position in that set.
  };

  // The least time of one reshard, for each pair of port labels. Side 0 is the producer, and side 1 the consumer.
  struct Reshards {
    std::vector<float> seconds[2];  // Each is a matrix whose rows belong to that side.
    std::vector<int> same[2];       // For each row, the column that needs no copy, or -1.
  };

  // Tracks as many sub-axes as it can, up to `most_tracked`, without making a pass of the relaxation too slow.
  Labels(const Model& model, const std::vector<int>& kinds, int most_tracked);

  SubAxisSet tracked() const { return tracked_; }
  int classes() const { return static_cast<int>(classes_.size()); }
  int class_of(int sub_axis) const { return class_of_[sub_axis]; }  // It is -1 if the sub-axis is not tracked.

  const Kind& kind(int node) const { return kinds_[kind_of_[node]]; }
  const PortLabels& at(int node, int port) const { return port_sets_[kind(node).port_sets[port]]; }
  const Reshards& reshards(int edge) const { return *reshards_of_[edge]; }

  // Returns the least time of each edge, given only the labels of a choice. It must not exceed the true time.
  std::vector<double> least_edge_seconds(const Choice& choice) const;

 private:
  struct Class {
    int size;
    bool is_inside;
    int members;
  };

  void track(const std::vector<int>& sub_axes);
  double most_labels() const;
  double pairs() const;
  void list_kinds();
  std::vector<Counts> labels_of(const Node& node) const;
  bool is_possible(const Node& node, const Counts& label) const;
  void add_ports(const Node& node, Kind& kind);
  void tabulate_reshards();

  std::int64_t shards(const Counts& counts, std::size_t slot) const;
  Counts port_counts(const Port& port, const Counts& label) const;
  double complete_bytes(const ArrayType& type, const Counts& counts) const;
  double widening(const ArrayType& type, int reduce_op, const Counts& counts) const;
  double block_bytes(const Port& port, const Counts& counts) const;
  double least_comm_fraction(const Slot& slot, std::int64_t shards) const;
  double own_traffic_seconds(const Node& node, const Counts& label, int slot) const;
  double least_reshard_seconds(int rank, const Counts& from, double from_bytes, const Counts& to, double to_bytes,
                               double widening, bool is_same_reduction, Exposure exposure) const;

  const Model& model_;
  const std::vector<int>& kind_of_;
  bool allows_empty_blocks_ = false;  // Whether a factor may have more shards than it needs to split it completely.
  SubAxisSet tracked_ = 0;
  std::vector<Class> classes_;
  std::vector<int> class_of_;
  std::int64_t untracked_shards_ = 1;
  std::vector<Kind> kinds_;
  std::vector<PortLabels> port_sets_;
  std::map<std::tuple<ArrayType, double, std::vector<Counts>>, int> port_set_numbers_;
  std::map<std::tuple<int, int, bool, Exposure>, Reshards> reshards_;
  std::vector<const Reshards*> reshards_of_;
};

}  // namespace meshcut::solver
