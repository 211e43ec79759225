// Copies the rows of an array into separate results, as a call that XLA can make.
#pragma once

#include "xla/ffi/api/ffi.h"

namespace meshcut {

XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutUnstack);

}  // namespace meshcut
