// Rebinds a function that one loaded library imports, by rewriting its entry in the global offset table.
//
// This does for one library what LD_PRELOAD does for a whole process. Meshcut uses it for what jaxlib does not expose:
// the CPU client's allocator (cpu_kernels/block_pool.h), the stack size of its loader (cpu_kernels/stacks.h), and whom
// Gloo talks to (gloo/module.cc). It also corrects obstore's clock (clock/module.cc).
#pragma once

namespace meshcut {

// Makes the loaded library with this file name call `replacement` in place of `symbol`. Throws if it does not use it.
void redirect_import(const char* library, const char* symbol, void* replacement);

}  // namespace meshcut
