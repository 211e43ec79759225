// The custom calls that backends/cpu/transport/ops.py traces.
#pragma once

#include <map>
#include <memory>
#include <string>

namespace meshcut {

class Generation;

// From now on, calls whose token holds this number run on `generation`. Null makes them fail.
void bind_token(int32_t token, std::shared_ptr<Generation> generation);

// XLA FFI handlers, by name.
std::map<std::string, void*> ffi_targets();

}  // namespace meshcut
