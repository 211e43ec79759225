// The FFI handlers through which XLA calls the kernel of gemm.h.
#pragma once

#include <string>
#include <vector>

#include "xla/ffi/api/ffi.h"

namespace meshcut {

XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutContract);
XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutRaggedContract);
XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutTranspose);
XLA_FFI_DECLARE_HANDLER_SYMBOL(MeshcutFence);

// Returns the instruction sets that this machine can run, slowest first. The last is used unless another is chosen.
std::vector<std::string> instruction_sets();
void use_instruction_set(const std::string& name);

}  // namespace meshcut
