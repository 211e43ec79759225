#include "stacks.h"

#include <pthread.h>
#include <sys/mman.h>

#include <cstddef>
#include <mutex>
#include <set>

#include "../common/imports.h"

namespace meshcut {
namespace {

constexpr size_t kLoaderStackBytes = 2 << 20, kEnlargedBytes = 64 << 20, kGuardBytes = 64 << 10;

struct Stacks {
  std::mutex mutex;
  std::set<void*> mapped;
};

Stacks& stacks = *new Stacks;  // Never destroyed, since a client may be closing when the process exits.

// The stack is mapped here, and not by the C library, so that it never gets huge pages: XLA starts 32 such threads.
int set_stack_size(pthread_attr_t* attributes, size_t bytes) {
  if (bytes != kLoaderStackBytes) return pthread_attr_setstacksize(attributes, bytes);
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK;
  void* stack = mmap(nullptr, kEnlargedBytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  if (stack == MAP_FAILED) return pthread_attr_setstacksize(attributes, bytes);
  madvise(stack, kEnlargedBytes, MADV_NOHUGEPAGE);
  mprotect(stack, kGuardBytes, PROT_NONE);
  const std::lock_guard lock(stacks.mutex);
  stacks.mapped.insert(stack);
  return pthread_attr_setstack(attributes, stack, kEnlargedBytes);
}

// The C library leaves such a stack to its owner. A worker that outlives an abort closes its client, and opens another.
int join(pthread_t thread, void** result) {
  void* stack = nullptr;
  if (pthread_attr_t attributes; pthread_getattr_np(thread, &attributes) == 0) {
    size_t bytes;
    pthread_attr_getstack(&attributes, &stack, &bytes);
    pthread_attr_destroy(&attributes);
  }
  if (const int error = pthread_join(thread, result)) return error;
  const std::lock_guard lock(stacks.mutex);
  if (stacks.mapped.erase(stack)) munmap(stack, kEnlargedBytes);
  return 0;
}

}  // namespace

void enlarge_loader_stacks(const char* library) {
  redirect_import(library, "pthread_attr_setstacksize", reinterpret_cast<void*>(set_stack_size));
  redirect_import(library, "pthread_join", reinterpret_cast<void*>(join));
}

}  // namespace meshcut
