// Predicted seconds for moving an array between shardings: bytes over each kind of link, plus latency.
#pragma once

#include <cstdint>
#include <vector>

#include "assignment.h"

namespace meshcut::solver {

struct Link {
  double bytes_per_s;
  double latency_s;
};

struct Hardware {
  std::vector<int> part_sizes;
  PartSet inside_parts;  // devices that differ only along these share a machine
  Link inside;
  Link between;

  std::int64_t ways(PartSet parts) const;
};

struct ArrayType {
  std::vector<std::int64_t> shape;
  int item_bytes;

  int rank() const { return static_cast<int>(shape.size()); }
  auto operator<=>(const ArrayType&) const = default;
};

// Slots below the rank are dimensions. The slot after them holds the partial parts.
struct Sharding {
  Assignment slots;
  int combiner = 0;

  bool operator==(const Sharding&) const = default;
};

double block_bytes(const Hardware& hardware, const ArrayType& type, const Sharding& sharding);

// One direct transfer. The devices of a machine cross the slow link once between them.
double transfer_seconds(const Hardware& hardware, const ArrayType& type, const Sharding& from, const Sharding& to);

// What the best route would take, estimated without finding it.
double reshard_seconds(const Hardware& hardware, const ArrayType& type, const Sharding& from, const Sharding& to);

}  // namespace meshcut::solver
