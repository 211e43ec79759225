// Lets Python give an extension module xxHash's functions (backends/checksum.py).
#pragma once

#include <nanobind/nanobind.h>

#include "checksum.h"

namespace meshcut {

inline void set_hash_functions(nanobind::kwargs addresses) {
  auto set = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(nanobind::cast<uintptr_t>(addresses[name]));
  };
  set(hash_functions.hash, "hash");
  set(hash_functions.create_state, "create_state");
  set(hash_functions.free_state, "free_state");
  set(hash_functions.reset, "reset");
  set(hash_functions.update, "update");
  set(hash_functions.digest, "digest");
}

}  // namespace meshcut
