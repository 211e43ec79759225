// The Python module meshcut._transport. Its only users are in backends/native/transport/, which documents the values that
// cross this boundary.
#include <fcntl.h>
#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "../common/checksum_binding.h"
#include "../common/trail_binding.h"
#include "ffi.h"
#include "generation.h"

namespace nb = nanobind;
using namespace nb::literals;

namespace meshcut {
namespace {

template <typename T>
T field(nb::handle object, const char* name) {
  return nb::cast<T>(object.attr(name));
}

Regions to_regions(nb::handle described) {
  auto buffer = field<uint32_t>(described, "buffer");
  auto itemsize = field<size_t>(described, "itemsize");
  auto strides = field<std::vector<size_t>>(described, "strides");
  auto rows = field<nb::ndarray<const int64_t, nb::ndim<2>>>(described, "rows");
  if (rows.shape(1) != 3 + strides.size()) throw std::invalid_argument("Bad message plan: a row has the wrong length");
  Regions regions;
  std::vector<Axis> box(strides.size());
  for (size_t row = 0; row < rows.shape(0); ++row) {
    for (size_t dim = 0; dim < box.size(); ++dim) box[dim] = {size_t(rows(row, 3 + dim)), strides[dim] * itemsize};
    regions.add(buffer, itemsize, rows(row, 0), rows(row, 1), rows(row, 2), box);
  }
  return regions;
}

Receive to_receive(nb::handle described) {
  nb::object destination = described.attr("destination");
  ReduceFunction reduce =
      find_reduce_function(field<std::string>(described, "dtype"), field<std::string>(described, "reduce_op"));
  Receive receive{to_regions(destination), {}, field<size_t>(destination, "itemsize"), reduce};
  for (nb::handle term : described.attr("terms")) {
    receive.terms.push_back(nb::isinstance<int>(term) ? Term(nb::cast<int>(term)) : Term(to_regions(term)));
  }
  return receive;
}

MessagePlan to_schedule(nb::handle described, uint8_t padding) {
  auto rounds = field<nb::list>(described, "rounds");
  MessagePlan plan(field<std::vector<size_t>>(described, "buffer_bytes"),
                   field<std::vector<size_t>>(described, "padded"), std::byte{padding}, rounds.size());
  for (size_t round = 0; round < rounds.size(); ++round) {
    for (nb::handle send : rounds[round].attr("sends")) {
      plan.send(round, field<int>(send, "peer"), to_regions(send.attr("regions")));
    }
    for (nb::handle receive : rounds[round].attr("receives")) plan.receive(round, to_receive(receive));
  }
  return plan;
}

// Duplicates a Python file's descriptor. Python keeps its own, and closes it.
File duplicate(nb::handle file) {
  File copy(fcntl(nb::cast<int>(file.attr("fileno")()), F_DUPFD_CLOEXEC, 0));
  if (copy.fd() < 0) throw std::system_error(errno, std::generic_category(), "dup");
  return copy;
}

Channels to_channels(nb::list connections, bool background, int rank, bool zero_copy) {
  Channels channels;
  for (nb::handle connection : connections) {
    if (field<bool>(connection, "background") != background) continue;
    int peer = field<int>(connection, "peer");
    auto budget_bytes = field<size_t>(connection, "budget_bytes");
    File socket = duplicate(connection.attr("socket"));
    nb::object memory = connection.attr("memory");
    if (memory.is_none()) {
      channels[peer] = tcp_channel(peer, std::move(socket), budget_bytes, to_link_keys(connection.attr("keys")));
    } else {
      auto mapping = std::make_shared<Mapping>(duplicate(memory), shared_bytes(budget_bytes));
      channels[peer] = shared_channel(peer, std::move(socket), mapping, {budget_bytes, rank < peer, zero_copy});
    }
  }
  return channels;
}

// Objects that threads without the GIL may outlive are owned by C++, and Python holds only these handles.
struct PlanTable {
  std::shared_ptr<MessagePlans> plans = std::make_shared<MessagePlans>();
};
struct StatusHandle {
  std::shared_ptr<Status> status = std::make_shared<Status>();
};
struct GenerationHandle {
  std::shared_ptr<Generation> generation;
};

using Block = nb::ndarray<uint8_t, nb::ndim<1>, nb::c_contig>;

void bind_status(nb::module_& module) {
  nb::class_<StatusHandle>(module, "Status")
      .def(nb::init())
      .def("set_lease_end_ns", [](StatusHandle& self, int64_t end_ns) { self.status->lease_end_ns = end_ns; })
      .def("offer_cores",
           [](StatusHandle& self, nb::capsule cores) { self.status->cores = static_cast<Cores*>(cores.data()); })
      .def("sent_bytes", [](StatusHandle& self) { return self.status->sent_bytes.load(); })
      .def("wakeups", [](StatusHandle& self) { return self.status->wakeups.load(); })
      .def("stalled_ns", [](StatusHandle& self) { return self.status->stalled_ns.load(); })
      .def("network_wait_ns", [](StatusHandle& self) { return self.status->network_wait_ns.load(); })
      .def("begin_trail", [](StatusHandle& self) { self.status->trail.begin(); })
      .def("take_trail", [](StatusHandle& self) { return take_as_bytes(self.status->trail); })
      .def("reserve_spans", [](StatusHandle& self, size_t capacity) { self.status->spans.reserve(capacity); })
      .def("take_spans", [](StatusHandle& self) {
        nb::list spans;
        for (const CollectiveSpan& s : self.status->spans.take()) {
          spans.append(nb::make_tuple(s.site, s.background, s.start_ns, s.end_ns, s.waited_ns, s.waited_for));
        }
        return spans;
      });
}

void bind_generation(nb::module_& module) {
  auto make = [](GenerationHandle* self, PlanTable& plan_table, StatusHandle& status, nb::list connections,
                 uint64_t run, uint64_t plan, uint64_t generation, int rank, int64_t spin_ns, int64_t stay_awake_ns,
                 bool zero_copy) {
    GenerationOptions options{{run, plan, generation}, rank, spin_ns, stay_awake_ns};
    new (self) GenerationHandle{
        std::make_shared<Generation>(options, plan_table.plans, to_channels(connections, false, rank, zero_copy),
                                     to_channels(connections, true, rank, zero_copy), status.status)};
  };
  auto abort = [](GenerationHandle& self, std::string kind, std::string reason, std::optional<int> suspect) {
    return self.generation->abort({kind, reason, suspect});
  };
  auto transfer = [](GenerationHandle& self, uint64_t key, uint32_t site, const std::vector<Block>& blocks) {
    std::vector<Bytes> buffers;
    for (const Block& block : blocks) buffers.push_back(std::as_writable_bytes(std::span(block.data(), block.size())));
    nb::gil_scoped_release unlocked;
    return self.generation->transfer({key, site}, buffers);
  };
  nb::class_<GenerationHandle>(module, "Generation")
      .def("__init__", make, "plans"_a, "status"_a, "connections"_a, "run"_a, "plan"_a, "generation"_a, "rank"_a,
           "spin_ns"_a, "stay_awake_ns"_a, "zero_copy"_a)
      .def("abort", abort, "kind"_a, "reason"_a, "suspect"_a.none(), nb::call_guard<nb::gil_scoped_release>())
      .def("next_invocation", [](GenerationHandle& self) { self.generation->next_invocation(); })
      .def("transfer", transfer)
      .def("bind", [](GenerationHandle& self, int32_t token) { bind_token(token, self.generation); })
      .def("fault",
           [](GenerationHandle& self) -> nb::object {
             std::optional<Fault> fault = self.generation->fault();
             return fault ? nb::object(nb::make_tuple(fault->kind, fault->reason, fault->suspect)) : nb::none();
           })
      .def("busy_thread", [](GenerationHandle& self) { return self.generation->busy_thread(); })
      .def("progress", [](GenerationHandle& self) {
        Progress progress = self.generation->progress();
        return nb::make_tuple(progress.sequence, progress.site, progress.waiting_for, progress.waiting_since_ns);
      });
}

}  // namespace

NB_MODULE(_transport, module) {
  nb::class_<PlanTable>(module, "PlanTable")
      .def(nb::init())
      .def("add", [](PlanTable& self, uint64_t key, nb::handle plan, uint8_t padding) {
        self.plans->emplace(key, to_schedule(plan, padding));
      });
  bind_status(module);
  bind_generation(module);
  module.def("set_hash_functions", set_hash_functions);
  module.def("unbind", [](int32_t token) { bind_token(token, nullptr); });
  module.def("can_reduce", [](std::string dtype, std::string reduce_op) {
    return find_reduce_function(dtype, reduce_op) != nullptr;
  });
  module.def("ffi_targets", [] {
    nb::dict targets;
    for (const auto& [name, handler] : ffi_targets()) targets[name.c_str()] = nb::capsule(handler);
    return targets;
  });
}

}  // namespace meshcut
