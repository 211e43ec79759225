#include "cost.h"

#include <algorithm>
#include <bit>

namespace meshcut::solver {
namespace {

// A sub-axis that splits a dimension is one digit of the block number. Its place is the product of those before it.
struct Digit {
  int dim = -1;
  std::int64_t place = 0;
  bool operator==(const Digit&) const = default;
};

// A tiling is a sharding in a form that suits arithmetic: each sub-axis's digit, and the size of a block.
struct Tiling {
  std::array<Digit, kMaxSubAxes> digits{};
  SubAxisSet split = 0;
  SubAxisSet partial = 0;
  double block_bytes = 0;  // With complete elements.
  double widening = 1;     // How many times as large the block is for being partial. It is sent that large too.
};

template <typename Visit>
void for_each_sub_axis(SubAxisSet sub_axes, Visit visit) {
  for (; sub_axes; sub_axes &= sub_axes - 1) visit(std::countr_zero(sub_axes));
}

Tiling tile(const Network& network, const ArrayType& type, const Sharding& sharding) {
  Tiling tiling{.partial = sharding.slots.sub_axes_in(type.rank()),
                .block_bytes = static_cast<double>(type.item_bytes)};
  if (tiling.partial) tiling.widening = type.widening(sharding.reduce_op);
  for (int dim = 0; dim < type.rank(); ++dim) {
    std::int64_t place = 1;
    for (auto entry : sharding.slots.in(dim)) {
      tiling.digits[entry.sub_axis] = {dim, place};
      tiling.split |= bit(entry.sub_axis);
      place *= network.sub_axis_sizes[entry.sub_axis];
    }
    tiling.block_bytes *= static_cast<double>((type.shape[dim] + place - 1) / place);
  }
  return tiling;
}

// Returns the fraction of its `to` blocks that the worst-placed group of devices holds already. The devices of one
// group agree along the sub-axes in `apart`, so a group is one device, or one machine.
double fraction_held(const Network& network, const Tiling& from, const Tiling& to, SubAxisSet apart) {
  double fraction = 1;
  for_each_sub_axis(from.split & apart, [&](int old_sub_axis) {
    const Digit old = from.digits[old_sub_axis];
    if (old == to.digits[old_sub_axis]) return;
    fraction /= network.sub_axis_sizes[old_sub_axis];
    for_each_sub_axis(to.split & apart, [&](int new_sub_axis) {
      const Digit fresh = to.digits[new_sub_axis];
      if (fresh.dim == old.dim && fresh.place < old.place * network.sub_axis_sizes[old_sub_axis] &&
          old.place < fresh.place * network.sub_axis_sizes[new_sub_axis])
        fraction = 0;
    });
  });
  return fraction;
}

// Returns the bytes that each device receives from outside its group. The members of a group divide that work evenly.
double bytes_from_outside(const Network& network, const Tiling& from, const Tiling& to, SubAxisSet apart) {
  const SubAxisSet all = bit(static_cast<int>(network.sub_axis_sizes.size())) - 1;
  const double copies = static_cast<double>(network.num_shards(all & ~apart & ~to.split & ~to.partial));
  const double terms = static_cast<double>(network.num_shards(from.partial & ~to.partial & apart));
  return from.widening * to.block_bytes / copies * (terms - fraction_held(network, from, to, apart));
}

// Returns the sub-axes along which blocks change places.
SubAxisSet moved_sub_axes(const Tiling& from, const Tiling& to) {
  SubAxisSet moved = 0;
  for_each_sub_axis(from.split,
                    [&](int sub_axis) { moved |= from.digits[sub_axis] == to.digits[sub_axis] ? 0 : bit(sub_axis); });
  return moved;
}

// Returns the rate at which a device sends inside its machine, in a group that spans these sub-axes.
//
// On a torus, take an axis of 8 chips that wraps. A group of all 8 is a ring, and sends both ways at once. Chips 0 to 3
// are a line, whose ends have only one link. Chips 0, 2, 4 and 6 are a ring again, but share each link with the group
// 1, 3, 5, 7. Only the group's best axis counts, because XLA uses several at once for few collectives.
double inside_bytes_per_s(const Network& network, SubAxisSet group) {
  double links = 0;
  for (const TorusAxis& axis : network.torus) {
    const SubAxisSet along = group & axis.sub_axes;
    if (!along) continue;
    // Sub-axes are numbered from the most significant, so the higher bits are the smaller strides.
    const SubAxisSet finer = axis.sub_axes & ~(bit(std::bit_width(along)) - 1);
    const bool is_ring = axis.wraps && (along | finer) == axis.sub_axes;
    links = std::max(links, (is_ring ? 2.0 : 1.0) / static_cast<double>(network.num_shards(finer)));
  }
  return network.inside.bytes_per_s * (links > 0 ? links : 1);
}

double latency_seconds(const Network& network, const Tiling& to, SubAxisSet moved, SubAxisSet involved) {
  const Link& slowest = involved & ~network.inside_sub_axes ? network.between : network.inside;
  const double messages = static_cast<double>(network.num_shards(moved & to.split) - 1);
  return rounds(std::popcount(involved & network.inside_sub_axes)) * network.inside.latency_s +
         rounds(std::popcount(involved & ~network.inside_sub_axes)) * network.between.latency_s +
         messages * kMessageFractionOfRound * slowest.latency_s;
}

double seconds(const Network& network, const Tiling& from, const Tiling& to) {
  const double received = bytes_from_outside(network, from, to, ~SubAxisSet{0});
  if (received <= 0) return 0;
  const SubAxisSet moved = moved_sub_axes(from, to);
  const SubAxisSet involved = moved | (from.partial & ~to.partial);
  const SubAxisSet together = network.inside_sub_axes & (network.shares_fetches ? ~SubAxisSet{0} : involved);
  const double crossing = std::min(received, bytes_from_outside(network, from, to, ~together));
  // Where some blocks are empty, the devices that have data do all of the sending.
  const double skew = std::max(1.0, from.block_bytes * static_cast<double>(network.num_shards(from.split)) /
                                        (to.block_bytes * static_cast<double>(network.num_shards(to.split))));
  const double inside_s = (received - crossing) / inside_bytes_per_s(network, involved);
  return skew * (crossing / network.between.bytes_per_s + inside_s) + latency_seconds(network, to, moved, involved);
}

// Returns the tiling into which a partial array is best reduce-scattered on its way to `to`. It follows the splits of
// `to` for as long as their sub-axes are available, and divides the block evenly over the sub-axes that remain.
Tiling scattered(const Network& network, const ArrayType& type, const Sharding& from, const Sharding& to,
                 SubAxisSet kept) {
  const SubAxisSet terms = from.slots.sub_axes_in(type.rank());
  Sharding middle{from.slots.without(terms & ~kept), from.reduce_op};
  for (int dim = 0; dim < type.rank(); ++dim) {
    const auto wanted = to.slots.in(dim);
    const auto held = from.slots.in(dim);
    if (held.size() > wanted.size() || !std::ranges::equal(held, wanted.first(held.size()))) continue;
    for (auto entry : wanted.subspan(held.size())) {
      if (middle.slots.sub_axes() & bit(entry.sub_axis)) break;
      middle.slots.append(dim, entry.sub_axis);
    }
  }
  Tiling tiling = tile(network, type, middle);
  std::int64_t place = 1;
  for_each_sub_axis(terms & ~middle.slots.sub_axes(), [&](int sub_axis) {
    tiling.digits[sub_axis] = {type.rank(), place};
    tiling.split |= bit(sub_axis);
    place *= network.sub_axis_sizes[sub_axis];
  });
  tiling.block_bytes /= static_cast<double>(place);
  return tiling;
}

}  // namespace

std::int64_t Network::num_shards(SubAxisSet sub_axes) const {
  std::int64_t product = 1;
  for_each_sub_axis(sub_axes, [&](int sub_axis) { product *= sub_axis_sizes[sub_axis]; });
  return product;
}

double block_bytes(const Network& network, const ArrayType& type, const Sharding& sharding) {
  const Tiling tiling = tile(network, type, sharding);
  return tiling.widening * tiling.block_bytes;
}

bool needs_unusual_group(const Network& network, const ArrayType& type, const Sharding& from, const Sharding& to,
                         const std::vector<SubAxisSet>& units) {
  const Tiling source = tile(network, type, from), target = tile(network, type, to);
  // Where sub-axes take each other's places, the path is a permute and a collective over whichever are left over.
  if (fraction_held(network, source, target, ~SubAxisSet{0}) == 0) return true;
  const SubAxisSet group = moved_sub_axes(source, target) | (source.partial & ~target.partial);
  return std::ranges::any_of(units, [&](SubAxisSet unit) { return (unit & group) && (unit & ~group); });
}

double transfer_seconds(const Network& network, const ArrayType& type, const Sharding& from, const Sharding& to) {
  return seconds(network, tile(network, type, from), tile(network, type, to));
}

double reshard_seconds(const Network& network, const ArrayType& type, const Sharding& from, const Sharding& to) {
  const Tiling source = tile(network, type, from);
  Tiling target = tile(network, type, to);
  // Becoming partial is free, and only terms of the same kind can stay apart.
  target.partial &= from.reduce_op == to.reduce_op ? source.partial : 0;
  const double direct = seconds(network, source, target);
  if (source.partial == target.partial) return direct;
  const Tiling middle = scattered(network, type, from, to, target.partial);
  return std::min(direct, seconds(network, source, middle) + seconds(network, middle, target));
}

}  // namespace meshcut::solver
