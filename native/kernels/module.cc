#include <nanobind/nanobind.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "block_pool.h"
#include "contraction.h"
#include "gemm.h"
#include "threefry.h"

namespace nb = nanobind;
using namespace meshcut;

NB_MODULE(_kernels, module) {
  module.doc() = "Local arithmetic with bounded scratch and the same bits on every machine, and XLA's memory pool.";

  module.attr("WORKSPACE_BYTES") = kWorkspaceBytes;
  module.def("handlers", [] {
    nb::dict handlers;
    handlers["meshcut_contract"] = nb::capsule(reinterpret_cast<void*>(MeshcutContract));
    handlers["meshcut_ragged_contract"] = nb::capsule(reinterpret_cast<void*>(MeshcutRaggedContract));
    handlers["meshcut_transpose"] = nb::capsule(reinterpret_cast<void*>(MeshcutTranspose));
    handlers["meshcut_threefry"] = nb::capsule(reinterpret_cast<void*>(MeshcutThreefry));
    handlers["meshcut_fence"] = nb::capsule(reinterpret_cast<void*>(MeshcutFence));
    handlers["meshcut_store"] = handlers["meshcut_fence"];  // Which XLA is free to move and to merge.
    return handlers;
  });
  module.def("instruction_sets", instruction_sets);
  module.def("use_instruction_set", use_instruction_set);

  nb::class_<BlockPool::Usage>(module, "PoolUsage")
      .def_ro("used_bytes", &BlockPool::Usage::used_bytes)
      .def_ro("spare_bytes", &BlockPool::Usage::spare_bytes)
      .def_ro("peak_bytes", &BlockPool::Usage::peak_bytes)
      .def_ro("mappings_made", &BlockPool::Usage::mappings_made);
  module.def("route_to_pool", route_to_pool);
  module.def("pool_usage", [] { return xla_pool().usage(); });
  module.def("return_free_memory", return_free_memory);
}
