// The gradient of a max or min pool, as a call that XLA can make.
#pragma once

#include "xla/ffi/api/ffi.h"

namespace meshcut {

XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutUnpool);

}  // namespace meshcut
