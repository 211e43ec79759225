// Admission control for a worker's large allocations, which makes a miscount an error before the memory is touched.
//
// Before XLA or LAPACK gets a large block, the request is added to what the process holds. If the sum is over the limit
// even without the pool's cached blocks, the request is refused. Blocks from malloc stay malloc's, and are not moved to
// the pool, because one library frees what another has allocated.
#pragma once

#include <cstddef>

namespace meshcut {

// Gets the size of a refused request, and what the process holds without it. It must not return, because XLA aborts
// when one of its kernels cannot allocate.
using RefusalHandler = void (*)(size_t requested_bytes, size_t held_bytes);

// From now on, admits a large request only if the process's resident memory stays within `limit_bytes`.
void limit_memory(size_t limit_bytes, RefusalHandler on_refusal);

// Makes the library with this file name, if it is loaded, ask for admission when it calls malloc or operator new.
void watch_allocations(const char* library);

// Returns once there is room for the request.
void admit(size_t bytes);

// Calls the handler, if there is one, for a request that the system itself has refused.
void refuse(size_t bytes);

}  // namespace meshcut
