#include "stacks.h"

#include <pthread.h>
#include <sys/mman.h>

#include <cstddef>

#include "../common/imports.h"

namespace meshcut {
namespace {

constexpr size_t kLoaderStackBytes = 2 << 20, kEnlargedBytes = 64 << 20, kGuardBytes = 64 << 10;

// The stack is mapped here, and not by the C library, so that it never gets huge pages: XLA starts 32 such threads.
// They last as long as their client, which a worker keeps for life, so the mapping is never returned.
int set_stack_size(pthread_attr_t* attributes, size_t bytes) {
  if (bytes != kLoaderStackBytes) return pthread_attr_setstacksize(attributes, bytes);
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK;
  void* stack = mmap(nullptr, kEnlargedBytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  if (stack == MAP_FAILED) return pthread_attr_setstacksize(attributes, bytes);
  madvise(stack, kEnlargedBytes, MADV_NOHUGEPAGE);
  mprotect(stack, kGuardBytes, PROT_NONE);
  return pthread_attr_setstack(attributes, stack, kEnlargedBytes);
}

}  // namespace

void enlarge_loader_stacks(const char* library) {
  redirect_import(library, "pthread_attr_setstacksize", reinterpret_cast<void*>(set_stack_size));
}

}  // namespace meshcut
