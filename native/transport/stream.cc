#include "stream.h"

#include <algorithm>

#include "generation.h"

namespace meshcut {
namespace {

bool abort_on_misuse(Generation& generation) {
  generation.abort({"diverged", "a loop did not keep to the rows or buffers of its stream", std::nullopt});
  return false;
}

}  // namespace

void Stream::open(uint32_t first_site, std::span<const Slab> slabs, Buffers buffers) {
  first_site_ = first_site;
  slabs_.assign(slabs.begin(), slabs.end());
  buffers_.assign(buffers.begin(), buffers.end());
  rows_ = rows_given_ = begun_ = finished_ = 0;
  for (const Slab& slab : slabs_) rows_ += slab.rows;
}

bool Stream::send_all(Generation& generation) {
  while (begun_ < slabs_.size()) {
    if (!begin_next(generation)) return false;
  }
  return true;
}

bool Stream::take(Generation& generation, uint64_t row, Buffers rows) {
  bool has_arrived = finished_ > 0 && slabs_[finished_ - 1].holds(row);
  bool is_next = finished_ < begun_ && slabs_[finished_].holds(row);
  if (!(has_arrived || is_next) || !fits(stacks(), rows)) return abort_on_misuse(generation);
  if (is_next && !finish_next(generation)) return false;
  for (size_t i = 0; i < rows.size(); ++i) std::ranges::copy(rows_of(stacks() + i, row, 1), rows[i].begin());
  return true;
}

bool Stream::give(Generation& generation, uint64_t row, Buffers rows) {
  if (begun_ == slabs_.size() || !slabs_[begun_].holds(row) || !fits(0, rows)) return abort_on_misuse(generation);
  for (size_t i = 0; i < rows.size(); ++i) std::ranges::copy(rows[i], rows_of(i, row, 1).begin());
  if (++rows_given_ < slabs_[begun_].rows) return true;
  rows_given_ = 0;
  return begin_next(generation);
}

bool Stream::close(Generation& generation, Buffers buffers) {
  if (begun_ < slabs_.size() || !same_memory(buffers, buffers_)) return abort_on_misuse(generation);
  while (finished_ < begun_) {
    if (!finish_next(generation)) return false;
  }
  open(0, {}, {});  // XLA may now use the memory for something else.
  return true;
}

Bytes Stream::rows_of(size_t buffer, uint64_t first, uint64_t count) const {
  size_t row_bytes = buffers_[buffer].size() / rows_;
  return buffers_[buffer].subspan(first * row_bytes, count * row_bytes);
}

bool Stream::fits(size_t first_buffer, Buffers rows) const {
  auto is_one_row = [&](Bytes row, Bytes stack) { return row.size() * rows_ == stack.size(); };
  return std::ranges::equal(rows, std::span(buffers_).subspan(first_buffer, stacks()), is_one_row);
}

Buffers Stream::buffers_of(const Slab& slab) {
  slab_buffers_.clear();
  for (size_t i = 0; i < 2 * stacks(); ++i) slab_buffers_.push_back(rows_of(i, slab.first_row, slab.rows));
  slab_buffers_.push_back(buffers_.back().subspan(slab.scratch_start, slab.scratch_bytes));
  return slab_buffers_;
}

bool Stream::begin_next(Generation& generation) {
  Call call{slabs_[begun_].key, first_site_ + static_cast<uint32_t>(begun_)};
  return generation.begin(call, buffers_of(slabs_[begun_++]));
}

bool Stream::finish_next(Generation& generation) { return generation.finish(buffers_of(slabs_[finished_++])); }

}  // namespace meshcut
