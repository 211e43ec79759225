// The FFI handler through which XLA calls the kernels of attention.h.
#pragma once

#include "xla/ffi/api/ffi.h"

namespace meshcut {

XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutAttend);

}  // namespace meshcut
