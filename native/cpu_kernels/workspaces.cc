#include "workspaces.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <new>
#include <vector>

#include "block_pool.h"

namespace meshcut {
namespace {

struct Pool {
  std::mutex mutex;
  std::vector<char*> unused;
  int made = 0, allowed = 1;
  std::atomic<unsigned> returns = 0;
};

Pool& pool = *new Pool;  // Never destroyed, since a device's thread may still be computing when the process exits.

char* take() {
  std::unique_lock lock(pool.mutex);
  while (pool.unused.empty() && pool.made == pool.allowed) {
    const unsigned seen = pool.returns;
    lock.unlock();
    pool.returns.wait(seen);
    lock.lock();
  }
  if (pool.unused.empty()) {
    pool.unused.push_back(map_or_throw(kWorkspaceBytes));
    ++pool.made;
  }
  char* memory = pool.unused.back();
  pool.unused.pop_back();
  return memory;
}

}  // namespace

BorrowedWorkspace::BorrowedWorkspace() : Workspace(workspace_in(take())) {}

BorrowedWorkspace::~BorrowedWorkspace() {
  const std::lock_guard lock(pool.mutex);
  pool.unused.push_back(memory);
  ++pool.returns;
  pool.returns.notify_all();
}

void allow_workspaces(int count) {
  const std::lock_guard lock(pool.mutex);
  pool.allowed = std::max(pool.allowed, count);
}

char* map_or_throw(size_t bytes) {
  if (void* memory = map_pages(bytes)) return static_cast<char*>(memory);
  throw std::bad_alloc();
}

Workspace workspace_in(char* memory) {
  static const int64_t cache_bytes = std::max<int64_t>(sysconf(_SC_LEVEL2_CACHE_SIZE), 512 << 10);
  return {.memory = memory, .cache_bytes = cache_bytes};
}

}  // namespace meshcut
