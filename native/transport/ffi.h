// The custom calls that engines/native/collectives.py traces.
#pragma once

#include <map>
#include <memory>
#include <string>

namespace meshcut {

class Epoch;

// From now on, calls whose token holds this number run on `epoch`. Null makes them fail.
void bind_token(int32_t token, std::shared_ptr<Epoch> epoch);

// XLA FFI handlers, by name.
std::map<std::string, void*> ffi_targets();

}  // namespace meshcut
