// The allocator for XLA's large arrays in a worker.
//
// XLA allocates its arena of temporaries afresh for every call. With malloc, either the pages are returned and faulted
// in again every step, or they are kept and the heap fragments. This pool maps each large block by itself and keeps
// freed blocks for reuse, as long as the used and the cached ones together stay within the peak of those in use.
// A block here is one allocation, and not a device's part of an array.
#pragma once

#include <cstddef>
#include <mutex>
#include <unordered_map>
#include <vector>

namespace meshcut {

// Maps whole pages, using huge pages where they fit. Returns null if the system refuses.
void* map_pages(size_t bytes);

// A thread-safe cache of mapped blocks, which reuses a freed block for a request of the same size.
class BlockPool {
 public:
  struct Usage {
    size_t used_bytes, cached_bytes, peak_bytes, mappings_made;
  };

  void* allocate(size_t bytes);
  // Takes a block back for reuse. Returns false if the block is not from this pool.
  bool release(void* block);
  // Returns the cached blocks to the system, and starts a new peak.
  void trim();
  Usage usage();

 private:
  struct Block {
    void* start;
    size_t bytes;
  };

  void unmap_oldest_cached();

  std::mutex mutex_;
  std::unordered_map<void*, size_t> used_;
  std::vector<Block> cached_;
  Usage usage_{};
};

// Returns the pool that XLA allocates from.
BlockPool& xla_pool();

// Makes the library with this file name take its large aligned allocations from xla_pool(). Throws if it cannot.
void route_to_pool(const char* library);

// Returns to the system the free memory of both the pool and malloc.
void return_free_memory();

}  // namespace meshcut
