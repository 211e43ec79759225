// Larger stacks for the threads on which XLA loads executables.
//
// XLA makes an object file for each kernel. In jaxlib 0.10 its loader recurses once for each file that calls a library
// function, on a thread whose stack is fixed at 2 MiB, and so overflows at about 1,100 kernels.
#pragma once

namespace meshcut {

// From now on, threads that the library with this file name starts with a 2 MiB stack get room for 35,000 kernels.
void enlarge_loader_stacks(const char* library);

}  // namespace meshcut
