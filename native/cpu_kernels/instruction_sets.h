// Chooses among the versions of the kernels, one for each instruction set.
#pragma once

#include <string>
#include <vector>

#include "attention.h"
#include "gemm.h"

namespace meshcut {

// Runs a kernel with the instruction set that is in use for its type of element.
void run(const Contraction& contraction);
void run(const Attention& attention);

// Returns the instruction sets that this machine can run, slowest first. The first call tries the processor's dot
// products, and leaves out any that gives other bits than plain multiply-adds, or that is slower.
std::vector<std::string> instruction_sets();

// Stops using the instruction sets that come after this one. At first all are in use.
void use_instruction_set(const std::string& name);

}  // namespace meshcut
