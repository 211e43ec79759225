// A stable radix sort of unsigned 32-bit keys along their last dimension, as a call that XLA can make.
//
// It sorts in place. Its results are the keys, then either their earlier positions or an empty array, and then room
// for one line of each of those two.
#pragma once

#include "xla/ffi/api/ffi.h"

namespace meshcut {

XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutSort);

}  // namespace meshcut
