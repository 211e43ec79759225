#include "block_pool.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstdlib>

#include "../common/imports.h"
#include "ledger.h"

namespace meshcut {
namespace {

constexpr size_t kHugePageBytes = 2 << 20, kLargeBytes = 64 << 10;
const size_t kPageBytes = sysconf(_SC_PAGESIZE);

size_t round_up(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }

int pooled_memalign(void** block, size_t alignment, size_t bytes) {
  if (bytes < kLargeBytes || alignment > kPageBytes) return posix_memalign(block, alignment, bytes);
  *block = xla_pool().allocate(bytes);
  if (!*block) refuse(bytes);
  return *block ? 0 : ENOMEM;
}

void pooled_free(void* block) {
  const bool starts_a_page = (reinterpret_cast<uintptr_t>(block) & (kPageBytes - 1)) == 0;
  if (!(block && starts_a_page && xla_pool().release(block))) free(block);
}

}  // namespace

void* map_pages(size_t bytes) {
  bytes = round_up(bytes, kPageBytes);
  const size_t slack = bytes >= kHugePageBytes ? kHugePageBytes : 0;
  void* mapped = mmap(nullptr, bytes + slack, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return nullptr;
  if (!slack) return mapped;
  const auto address = reinterpret_cast<uintptr_t>(mapped);
  const size_t lead = round_up(address, kHugePageBytes) - address;
  char* start = static_cast<char*>(mapped) + lead;
  if (lead) munmap(mapped, lead);
  munmap(start + bytes, slack - lead);
  madvise(start, bytes, MADV_HUGEPAGE);
  return start;
}

void* BlockPool::allocate(size_t bytes) {
  bytes = round_up(bytes, kPageBytes);
  std::unique_lock lock(mutex_);
  void* start;
  if (auto cached = std::ranges::find(cached_, bytes, &Block::bytes); cached != cached_.end()) {
    start = cached->start;
    cached_.erase(cached);
    usage_.cached_bytes -= bytes;
  } else {
    while (!cached_.empty() && usage_.used_bytes + usage_.cached_bytes + bytes > usage_.peak_bytes)
      unmap_oldest_cached();
    lock.unlock();  // The ledger reads the pool's usage, and may trim it.
    admit(bytes);
    start = map_pages(bytes);
    if (!start) return nullptr;
    lock.lock();
    ++usage_.mappings_made;
  }
  used_.emplace(start, bytes);
  usage_.used_bytes += bytes;
  usage_.peak_bytes = std::max(usage_.peak_bytes, usage_.used_bytes);
  return start;
}

bool BlockPool::release(void* block) {
  const std::lock_guard lock(mutex_);
  const auto found = used_.find(block);
  if (found == used_.end()) return false;
  cached_.push_back({block, found->second});
  usage_.used_bytes -= found->second;
  usage_.cached_bytes += found->second;
  used_.erase(found);
  return true;
}

void BlockPool::trim() {
  const std::lock_guard lock(mutex_);
  while (!cached_.empty()) unmap_oldest_cached();
  usage_.peak_bytes = usage_.used_bytes;
}

BlockPool::Usage BlockPool::usage() {
  const std::lock_guard lock(mutex_);
  return usage_;
}

void BlockPool::unmap_oldest_cached() {
  munmap(cached_.front().start, cached_.front().bytes);
  usage_.cached_bytes -= cached_.front().bytes;
  cached_.erase(cached_.begin());
}

BlockPool& xla_pool() {
  static auto* pool = new BlockPool;  // Never destroyed: XLA frees arrays while the process exits.
  return *pool;
}

void route_to_pool(const char* library) {
  // free is redirected first, so that no thread can get a block that it would hand to the wrong free.
  redirect_import(library, "free", reinterpret_cast<void*>(pooled_free));
  redirect_import(library, "posix_memalign", reinterpret_cast<void*>(pooled_memalign));
  // What stays with malloc, such as NumPy arrays and a sort's scratch, must go back to the system when it is freed.
  mallopt(M_MMAP_THRESHOLD, 128 << 10);
  mallopt(M_ARENA_MAX, 1);
}

void return_free_memory() {
  xla_pool().trim();
  malloc_trim(0);
}

}  // namespace meshcut
