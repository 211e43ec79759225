#include "regions.h"

#include <algorithm>
#include <cstring>
#include <ranges>

namespace meshcut {
namespace {

// Prefetches a run some way ahead, because the processor does not foresee short runs with gaps between them.
void prefetch_later_run(const Region& region, const std::byte* run, size_t runs_left) {
  constexpr size_t kAheadBytes = 4096, kLineBytes = 64;
  if (region.run_bytes < kLineBytes || region.run_bytes > kAheadBytes) return;
  const size_t runs_ahead = static_cast<uint32_t>(kAheadBytes) / static_cast<uint32_t>(region.run_bytes);
  if (runs_ahead > runs_left) return;
  const std::byte* later = run + runs_ahead * region.grid.front().stride_bytes;
  for (size_t at = 0; at < region.run_bytes; at += kLineBytes) __builtin_prefetch(later + at, 0, 2);
}

}  // namespace

bool same_memory(Buffers one, Buffers other) {
  auto same = [](Bytes a, Bytes b) { return a.size() == b.size() && (a.empty() || a.data() == b.data()); };
  return std::ranges::equal(one, other, same);
}

void Regions::add(uint32_t buffer, size_t itemsize, size_t offset, size_t first, size_t count,
                  std::span<const Axis> box) {
  Region region{buffer, offset * itemsize, first * itemsize, count * itemsize, itemsize, {}};
  for (const Axis& axis : box | std::views::reverse) {
    if (axis.size == 1) continue;
    if (region.grid.empty() && axis.stride_bytes == region.run_bytes) {
      region.run_bytes *= axis.size;
    } else if (!region.grid.empty() && axis.stride_bytes == region.grid.back().stride_bytes * region.grid.back().size) {
      region.grid.back().size *= axis.size;
    } else {
      region.grid.push_back(axis);
    }
  }
  if (region.grid.empty()) {
    region.offset_bytes += region.first_byte;
    region.first_byte = 0;
    region.run_bytes = region.bytes;
  }
  add(std::move(region));
}

void Regions::add(Region region) {
  if (region.bytes == 0) return;
  bytes_ += region.bytes;
  Region* last = list_.empty() ? nullptr : &list_.back();
  bool adjoins = last && last->buffer == region.buffer && last->grid.empty() && region.grid.empty() &&
                 last->offset_bytes + last->bytes == region.offset_bytes;
  if (adjoins) {
    last->run_bytes = last->bytes += region.bytes;
  } else {
    list_.push_back(std::move(region));
  }
}

bool Regions::fits(std::span<const size_t> buffer_bytes) const {
  return std::ranges::all_of(list_, [&](const Region& region) {
    size_t end = region.offset_bytes + region.run_bytes, total = region.run_bytes;
    for (const Axis& axis : region.grid) {
      end += (axis.size - 1) * axis.stride_bytes;
      total *= axis.size;
    }
    return region.buffer < buffer_bytes.size() && end <= buffer_bytes[region.buffer] &&
           region.first_byte + region.bytes <= total;
  });
}

Cursor::Cursor(const Regions& regions, Buffers buffers)
    : size_(regions.bytes()), left_(size_), region_(regions.list().data()), buffers_(buffers) {
  if (left_ > 0) seek(region_->first_byte);
}

void Cursor::next_run() {
  size_t end = region_->first_byte + region_->bytes;
  if (next_byte_ >= end) {
    ++region_;
    seek(region_->first_byte);
  } else if (runs_left_in_row_ == 0) {
    seek(next_byte_);
  } else {
    --runs_left_in_row_;
    run_start_ += region_->grid.front().stride_bytes;
    run_ = {run_start_, std::min(region_->run_bytes, end - next_byte_)};
    next_byte_ += region_->run_bytes;
    prefetch_later_run(*region_, run_start_, runs_left_in_row_);
  }
}

void Cursor::seek(size_t byte) {
  const Region& region = *region_;
  size_t index = byte / region.run_bytes, within = byte % region.run_bytes;
  next_byte_ = (index + 1) * region.run_bytes;
  runs_left_in_row_ = region.grid.empty() ? 0 : region.grid.front().size - 1 - index % region.grid.front().size;
  run_start_ = buffers_[region.buffer].data() + region.offset_bytes;
  for (const Axis& axis : region.grid) {
    run_start_ += index % axis.size * axis.stride_bytes;
    index /= axis.size;
  }
  run_ = {run_start_ + within, std::min(next_byte_, region.first_byte + region.bytes) - byte};
}

size_t Cursor::gather(Bytes into) {
  size_t total = std::min(into.size(), left_);
  for (size_t done = 0; done < total;) {
    size_t bytes = std::min(run_.size(), total - done);
    std::memcpy(into.data() + done, run_.data(), bytes);
    advance(bytes);
    done += bytes;
  }
  return total;
}

size_t Cursor::scatter(ConstBytes from) {
  size_t total = std::min(from.size(), left_);
  for (size_t done = 0; done < total;) {
    size_t bytes = std::min(run_.size(), total - done);
    std::memcpy(run_.data(), from.data() + done, bytes);
    advance(bytes);
    done += bytes;
  }
  return total;
}

}  // namespace meshcut
