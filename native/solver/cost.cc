#include "cost.h"

#include <bit>

namespace meshcut::solver {
namespace {

// An all-to-all sends one message to every member. Each costs this share of a round's latency.
constexpr double kMessageShareOfRound = 0.1;
// Devices meet once for any collective, and then go through its parts about three to a round.
constexpr double kRoundsPerPart = 1.0 / 3;

// A part that splits a dimension is one digit of the block number. Its place is the product of those before it.
struct Digit {
  int dim = -1;
  std::int64_t place = 0;
  bool operator==(const Digit&) const = default;
};

// A sharding, ready for arithmetic.
struct Tiling {
  std::array<Digit, kMaxParts> digits{};
  PartSet split = 0;
  PartSet partial = 0;
  double block_bytes = 0;
};

template <typename Visit>
void for_each_part(PartSet parts, Visit visit) {
  for (; parts; parts &= parts - 1) visit(std::countr_zero(parts));
}

Tiling tile(const Hardware& hardware, const ArrayType& type, const Sharding& sharding) {
  Tiling tiling{.partial = sharding.slots.parts_in(type.rank()), .block_bytes = static_cast<double>(type.item_bytes)};
  for (int dim = 0; dim < type.rank(); ++dim) {
    std::int64_t place = 1;
    for (auto entry : sharding.slots.in(dim)) {
      tiling.digits[entry.part] = {dim, place};
      tiling.split |= bit(entry.part);
      place *= hardware.part_sizes[entry.part];
    }
    tiling.block_bytes *= static_cast<double>((type.shape[dim] + place - 1) / place);
  }
  return tiling;
}

// The share of its target that the worst-off group of devices holds already. Groups differ along `apart`.
double share_held(const Hardware& hardware, const Tiling& from, const Tiling& to, PartSet apart) {
  double share = 1;
  for_each_part(from.split & apart, [&](int old_part) {
    const Digit old = from.digits[old_part];
    if (old == to.digits[old_part]) return;
    share /= hardware.part_sizes[old_part];
    for_each_part(to.split & apart, [&](int new_part) {
      const Digit fresh = to.digits[new_part];
      if (fresh.dim == old.dim && fresh.place < old.place * hardware.part_sizes[old_part] &&
          old.place < fresh.place * hardware.part_sizes[new_part])
        share = 0;
    });
  });
  return share;
}

// Bytes per device that arrive from outside its group. The members of a group share that work.
double bytes_from_outside(const Hardware& hardware, const Tiling& from, const Tiling& to, PartSet apart) {
  const PartSet all = bit(static_cast<int>(hardware.part_sizes.size())) - 1;
  const double copies = static_cast<double>(hardware.ways(all & ~apart & ~to.split & ~to.partial));
  const double terms = static_cast<double>(hardware.ways(from.partial & ~to.partial & apart));
  return to.block_bytes / copies * (terms - share_held(hardware, from, to, apart));
}

double latency_seconds(const Hardware& hardware, const Tiling& from, const Tiling& to) {
  PartSet moved = 0;
  for_each_part(from.split, [&](int part) { moved |= from.digits[part] == to.digits[part] ? 0 : bit(part); });
  const PartSet involved = moved | (from.partial & ~to.partial);
  const Link& slowest = involved & ~hardware.inside_parts ? hardware.between : hardware.inside;
  const double messages = static_cast<double>(hardware.ways(moved & to.split) - 1);
  auto rounds = [](PartSet parts) { return parts ? 1 + kRoundsPerPart * std::popcount(parts) : 0; };
  return rounds(involved & hardware.inside_parts) * hardware.inside.latency_s +
         rounds(involved & ~hardware.inside_parts) * hardware.between.latency_s +
         messages * kMessageShareOfRound * slowest.latency_s;
}

double seconds(const Hardware& hardware, const Tiling& from, const Tiling& to) {
  const double received = bytes_from_outside(hardware, from, to, ~PartSet{0});
  if (received <= 0) return 0;
  const double crossing = std::min(received, bytes_from_outside(hardware, from, to, ~hardware.inside_parts));
  // Where some blocks are empty, the devices that have data do all of the sending.
  const double skew = std::max(1.0, from.block_bytes * static_cast<double>(hardware.ways(from.split)) /
                                        (to.block_bytes * static_cast<double>(hardware.ways(to.split))));
  return skew * (crossing / hardware.between.bytes_per_s + (received - crossing) / hardware.inside.bytes_per_s) +
         latency_seconds(hardware, from, to);
}

// Where a sum is best completed on the way to `to`: split as `to` is while that is free, and evenly beyond that.
Tiling scattered(const Hardware& hardware, const ArrayType& type, const Sharding& from, const Sharding& to, PartSet kept) {
  const PartSet terms = from.slots.parts_in(type.rank());
  Sharding middle{from.slots.without(terms & ~kept)};
  for (int dim = 0; dim < type.rank(); ++dim) {
    const auto wanted = to.slots.in(dim);
    const auto held = from.slots.in(dim);
    if (held.size() > wanted.size() || !std::ranges::equal(held, wanted.first(held.size()))) continue;
    for (auto entry : wanted.subspan(held.size())) {
      if (middle.slots.parts() & bit(entry.part)) break;
      middle.slots.append(dim, entry.part);
    }
  }
  Tiling tiling = tile(hardware, type, middle);
  std::int64_t place = 1;
  for_each_part(terms & ~middle.slots.parts(), [&](int part) {
    tiling.digits[part] = {type.rank(), place};
    tiling.split |= bit(part);
    place *= hardware.part_sizes[part];
  });
  tiling.block_bytes /= static_cast<double>(place);
  return tiling;
}

}  // namespace

std::int64_t Hardware::ways(PartSet parts) const {
  std::int64_t product = 1;
  for_each_part(parts, [&](int part) { product *= part_sizes[part]; });
  return product;
}

double block_bytes(const Hardware& hardware, const ArrayType& type, const Sharding& sharding) {
  return tile(hardware, type, sharding).block_bytes;
}

double transfer_seconds(const Hardware& hardware, const ArrayType& type, const Sharding& from, const Sharding& to) {
  return seconds(hardware, tile(hardware, type, from), tile(hardware, type, to));
}

double reshard_seconds(const Hardware& hardware, const ArrayType& type, const Sharding& from, const Sharding& to) {
  const Tiling source = tile(hardware, type, from);
  Tiling target = tile(hardware, type, to);
  // Becoming partial is free, and only terms of the same kind can stay apart.
  target.partial &= from.combiner == to.combiner ? source.partial : 0;
  const double direct = seconds(hardware, source, target);
  if (source.partial == target.partial) return direct;
  const Tiling middle = scattered(hardware, type, from, to, target.partial);
  return std::min(direct, seconds(hardware, source, middle) + seconds(hardware, middle, target));
}

}  // namespace meshcut::solver
