// The FFI handlers through which XLA calls the kernel of gemm.h.
#pragma once

#include <optional>

#include "gemm.h"
#include "xla/ffi/api/ffi.h"

namespace meshcut {

XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutContract);
XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutRaggedContract);
XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutTranspose);
XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutFence);

// Returns the outcome of a kernel whose tasks may have been cut short (spare_thread.h).
xla::ffi::Error unless_halted();

// Returns the kernels' name for one of XLA's types. `grouped` chooses the order of bfloat16's sums (gemm.h).
std::optional<Element> element_of(xla::ffi::DataType type, bool grouped);

}  // namespace meshcut
