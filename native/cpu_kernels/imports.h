// PJRT's CPU client takes an allocator, but jaxlib gives no way to pass one. So we change what the dynamic linker
// bound for that one library, as LD_PRELOAD would for the whole process.
#pragma once

namespace meshcut {

// Makes the loaded library with this file name call `replacement` in place of `symbol`. Throws if it does not use it.
void redirect_import(const char* library, const char* symbol, void* replacement);

}  // namespace meshcut
