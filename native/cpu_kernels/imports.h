// Rebinds a function that one loaded library imports, by rewriting its entry in the global offset table.
//
// This does for one library what LD_PRELOAD does for a whole process. Meshcut uses it for two settings that jaxlib does
// not expose: the CPU client's allocator (block_pool.h) and the stack size of its loader (stacks.h). Both are optional.
#pragma once

namespace meshcut {

// Makes the loaded library with this file name call `replacement` in place of `symbol`. Throws if it does not use it.
void redirect_import(const char* library, const char* symbol, void* replacement);

}  // namespace meshcut
