#include <nanobind/nanobind.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>
#include <sys/mman.h>

#include <system_error>

#include "../common/cores.h"
#include "attention.h"
#include "attention_call.h"
#include "block_pool.h"
#include "contraction.h"
#include "gemm.h"
#include "instruction_sets.h"
#include "ledger.h"
#include "pooling.h"
#include "sort.h"
#include "spare_thread.h"
#include "stacks.h"
#include "threefry.h"
#include "unstack.h"
#include "workspaces.h"

namespace nb = nanobind;
using namespace meshcut;

namespace {

// Maps the table of cores and starts the spare thread. Both last as long as the process.
nb::capsule share_cores(int table_fd) {
  void* table = mmap(nullptr, Cores::kTableBytes, PROT_READ | PROT_WRITE, MAP_SHARED, table_fd, 0);
  if (table == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  auto* cores = new Cores(table);
  start_spare_thread(*cores);
  return nb::capsule(cores);
}

// The handler runs on whichever thread asked for the memory, and is kept as long as the process.
void limit_memory_with(size_t limit_bytes, nb::callable on_refusal) {
  static nb::handle handler;
  handler = on_refusal.release();
  limit_memory(limit_bytes, [](size_t requested_bytes, size_t held_bytes) {
    const nb::gil_scoped_acquire gil;
    handler(requested_bytes, held_bytes);
  });
}

}  // namespace

NB_MODULE(_kernels, module) {
  module.doc() = "Local arithmetic with bounded scratch and the same bits on every machine, and XLA's memory pool.";

  module.attr("WORKSPACE_BYTES") = kWorkspaceBytes;
  module.attr("MOST_ATTENTION_FEATURES") = kMostFeatures;
  module.attr("MOST_ATTENTION_RANGES") = kMostRanges;
  module.def("handlers", [] {
    nb::dict handlers;
    handlers["meshcut_contract"] = nb::capsule(reinterpret_cast<void*>(MeshcutContract));
    handlers["meshcut_ragged_contract"] = nb::capsule(reinterpret_cast<void*>(MeshcutRaggedContract));
    handlers["meshcut_attend"] = nb::capsule(reinterpret_cast<void*>(MeshcutAttend));
    handlers["meshcut_transpose"] = nb::capsule(reinterpret_cast<void*>(MeshcutTranspose));
    handlers["meshcut_sort"] = nb::capsule(reinterpret_cast<void*>(MeshcutSort));
    handlers["meshcut_threefry"] = nb::capsule(reinterpret_cast<void*>(MeshcutThreefry));
    handlers["meshcut_unpool"] = nb::capsule(reinterpret_cast<void*>(MeshcutUnpool));
    handlers["meshcut_unstack"] = nb::capsule(reinterpret_cast<void*>(MeshcutUnstack));
    handlers["meshcut_fence"] = nb::capsule(reinterpret_cast<void*>(MeshcutFence));
    handlers["meshcut_store"] = handlers["meshcut_fence"];  // The same handler, but XLA may move and merge it.
    return handlers;
  });
  module.def("allow_workspaces", allow_workspaces);
  module.def("instruction_sets", instruction_sets);
  module.def("use_instruction_set", use_instruction_set);

  module.attr("CORE_TABLE_BYTES") = Cores::kTableBytes;
  module.attr("MOST_CORES") = CPU_SETSIZE;
  module.def("share_cores", share_cores);
  module.def("spared_tasks", spared_tasks);
  module.def("set_halted", set_halted);

  nb::class_<BlockPool::Usage>(module, "PoolUsage")
      .def_ro("used_bytes", &BlockPool::Usage::used_bytes)
      .def_ro("cached_bytes", &BlockPool::Usage::cached_bytes)
      .def_ro("peak_bytes", &BlockPool::Usage::peak_bytes)
      .def_ro("mappings_made", &BlockPool::Usage::mappings_made);
  module.def("route_to_pool", route_to_pool);
  module.def("enlarge_loader_stacks", enlarge_loader_stacks);
  module.def("limit_memory", limit_memory_with);
  module.def("watch_allocations", watch_allocations);
  module.def("pool_usage", [] { return xla_pool().usage(); });
  module.def("return_free_memory", return_free_memory);
}
