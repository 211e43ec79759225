// The scratch memory of the kernels. A workspace is mapped when it is first needed, and kept as long as the process.
#pragma once

#include <cstddef>

#include "gemm.h"

namespace meshcut {

// A workspace that no other kernel is using. The constructor waits until one is free.
struct BorrowedWorkspace : Workspace {
  BorrowedWorkspace();
  BorrowedWorkspace(const BorrowedWorkspace&) = delete;
  ~BorrowedWorkspace();
};

// Lets at least this many kernels run at once, for a process that has several devices. A worker has a single workspace.
void allow_workspaces(int count);

// These make scratch memory that is not kept.
char* map_or_throw(size_t bytes);
Workspace workspace_in(char* memory);

}  // namespace meshcut
