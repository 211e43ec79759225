#include "message_plan.h"

#include <algorithm>
#include <stdexcept>

namespace meshcut {
namespace {

void require(bool condition, const char* what) {
  if (!condition) throw std::invalid_argument(std::string("Bad message plan: ") + what);
}

}  // namespace

MessagePlan::MessagePlan(std::vector<size_t> buffer_bytes, std::vector<size_t> padded, std::byte padding, size_t rounds)
    : buffer_bytes_(std::move(buffer_bytes)), padded_(std::move(padded)), padding_(padding), rounds_(rounds) {
  for (size_t buffer : padded_) require(buffer < buffer_bytes_.size(), "there is no such buffer to pad");
}

void MessagePlan::send(size_t round, int peer, const Regions& regions) {
  require(regions.fits(buffer_bytes_), "a send reaches outside its buffer");
  for (const Region& region : regions.list()) rounds_.at(round).outgoing[peer].add(region);
}

void MessagePlan::receive(size_t round, Receive receive) {
  Round& into = rounds_.at(round);
  require(receive.destination.fits(buffer_bytes_), "a receive reaches outside its buffer");
  require(receive.terms.size() == 1 || (receive.terms.size() > 1 && receive.reduce), "the terms cannot be reduced");
  int local_terms = 0;
  for (const Term& term : receive.terms) {
    if (const Regions* local = std::get_if<Regions>(&term)) {
      require(++local_terms == 1, "there are two local terms");
      require(local->fits(buffer_bytes_) && local->bytes() == receive.destination.bytes(), "a term has the wrong size");
    } else {
      Round::Incoming& message = into.incoming[std::get<int>(term)];
      message.bytes += receive.destination.bytes();
      message.receives.push_back(into.receives.size());
    }
  }
  into.receives.push_back(std::move(receive));
}

bool MessagePlan::accepts(Buffers buffers) const {
  return std::ranges::equal(buffers, buffer_bytes_, {}, [](Bytes buffer) { return buffer.size(); });
}

void MessagePlan::fill_padding(Buffers buffers) const {
  for (size_t buffer : padded_) std::ranges::fill(buffers[buffer], padding_);
}

}  // namespace meshcut
