// JAX's default random number generator (Salmon et al., 2011) as a call that XLA can make.
#pragma once

#include "xla/ffi/api/ffi.h"

namespace meshcut {

XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutThreefry);

}  // namespace meshcut
