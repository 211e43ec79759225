// The XLA custom calls through which an executable runs its collectives. backends/native/transport/ops.py traces them.
#pragma once

#include <map>
#include <memory>
#include <string>

namespace meshcut {

class Generation;

// Makes the calls whose token holds this number run on `generation`. After a null one is bound, they fail.
void bind_token(int32_t token, std::shared_ptr<Generation> generation);

// Returns the XLA FFI handlers by name.
std::map<std::string, void*> ffi_targets();

}  // namespace meshcut
