#include "ledger.h"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <utility>

#include "../common/imports.h"
#include "block_pool.h"

namespace meshcut {
namespace {

// Smaller requests are not worth a system call. The worker's check after each step finds what they add up to.
constexpr size_t kAdmittedBytes = 1 << 20;

struct Limit {
  size_t bytes;
  // What the process held outside the pool when the limit was set.
  size_t idle_bytes;
  RefusalHandler on_refusal;
};

std::atomic<const Limit*> limit;

size_t resident_bytes() {
  static const int statm = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  char text[128] = {};
  size_t pages = 0;
  if (pread(statm, text, sizeof text - 1, 0) > 0) std::sscanf(text, "%*s %zu", &pages);
  return pages * sysconf(_SC_PAGESIZE);
}

size_t pooled_bytes() {
  const BlockPool::Usage usage = xla_pool().usage();
  return usage.used_bytes + usage.cached_bytes;
}

// The kernel's figure lacks the pages of arrays that are allocated and not yet written, so those are counted apart.
size_t held_bytes(const Limit& set) { return std::max(resident_bytes(), set.idle_bytes + pooled_bytes()); }

void* checked(void* block, size_t bytes) {
  if (!block) refuse(bytes);
  return block;
}

void* watched_malloc(size_t bytes) {
  admit(bytes);
  return checked(malloc(bytes), bytes);
}

void* watched_calloc(size_t count, size_t size) {
  admit(count * size);
  return checked(calloc(count, size), count * size);
}

void* watched_aligned_alloc(size_t alignment, size_t bytes) {
  admit(bytes);
  return checked(memalign(alignment, bytes), bytes);
}

void* watched_aligned_new(size_t bytes, size_t alignment) { return watched_aligned_alloc(alignment, bytes); }

}  // namespace

void limit_memory(size_t limit_bytes, RefusalHandler on_refusal) {
  const size_t resident = resident_bytes();
  limit = new Limit{limit_bytes, resident - std::min(resident, pooled_bytes()), on_refusal};
}

void watch_allocations(const char* library) {
  const auto plain = reinterpret_cast<void*>(watched_malloc), aligned = reinterpret_cast<void*>(watched_aligned_new);
  // The mangled names are those of operator new and new[], whose blocks libstdc++ gives to free.
  const std::pair<const char*, void*> replacements[] = {
      {"malloc", plain},
      {"calloc", reinterpret_cast<void*>(watched_calloc)},
      {"aligned_alloc", reinterpret_cast<void*>(watched_aligned_alloc)},
      {"_Znwm", plain},
      {"_Znam", plain},
      {"_ZnwmRKSt9nothrow_t", plain},
      {"_ZnwmSt11align_val_t", aligned},
      {"_ZnamSt11align_val_t", aligned},
      {"_ZnwmSt11align_val_tRKSt9nothrow_t", aligned},
  };
  for (const auto& [symbol, replacement] : replacements) {
    try {
      redirect_import(library, symbol, replacement);
    } catch (const std::runtime_error&) {
      // Each release of jaxlib imports only some of them. 0.12 has an operator new of its own, which calls malloc.
    }
  }
}

void admit(size_t bytes) {
  const Limit* set = bytes < kAdmittedBytes ? nullptr : limit.load();
  if (!set || held_bytes(*set) + bytes <= set->bytes) return;
  return_free_memory();
  if (const size_t held = held_bytes(*set); held + bytes > set->bytes) set->on_refusal(bytes, held);
}

void refuse(size_t bytes) {
  if (const Limit* set = limit.load()) set->on_refusal(bytes, held_bytes(*set));
}

}  // namespace meshcut
