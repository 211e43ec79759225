// Where XLA's arrays live in a worker.
//
// XLA allocates its arena of temporaries afresh for every call. With malloc, either the pages are returned and faulted
// in again every step, or they are kept and the heap fragments. This pool maps each large block by itself and keeps
// freed blocks for reuse, under one rule: all that it holds is never more than was once in use at the same time.
#pragma once

#include <cstddef>
#include <mutex>
#include <unordered_map>
#include <vector>

namespace meshcut {

// Whole pages, on huge pages where they fit. Null if the system refuses.
void* map_pages(size_t bytes);

class BlockPool {
 public:
  struct Usage {
    size_t used_bytes, spare_bytes, peak_bytes, mappings_made;
  };

  void* allocate(size_t bytes);
  // False if the block is not from this pool.
  bool release(void* block);
  // Returns the spare blocks to the system, and starts a new peak.
  void trim();
  Usage usage();

 private:
  struct Block {
    void* start;
    size_t bytes;
  };

  void unmap_oldest_spare();

  std::mutex mutex_;
  std::unordered_map<void*, size_t> used_;
  std::vector<Block> spare_;
  Usage usage_{};
};

BlockPool& xla_pool();

// From now on, the large aligned allocations of the library with this file name come from xla_pool().
void route_to_pool(const char* library);

// Both the pool's and malloc's.
void return_free_memory();

}  // namespace meshcut
