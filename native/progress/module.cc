// The custom call through which a running module reports its status to the host (backends/jax/reports.py).
//
// The call returns its operand in place, and copies it to a mailbox that the worker's control thread reads. On a GPU
// the copy is queued on the module's stream, so it happens when the device gets there, and neither side waits.

#include <nanobind/nanobind.h>
#include <nanobind/stl/array.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <string>

#include "../common/clock.h"
#include "../common/trail_binding.h"
#include "xla/ffi/api/ffi.h"

namespace ffi = xla::ffi;
namespace nb = nanobind;

namespace {

using Status = std::array<uint32_t, 5>;
using Word = ffi::BufferR0<ffi::U32>;
using Words = ffi::BufferR1<ffi::U32>;
// The type of cuMemcpyDtoHAsync. Python looks the function up, so that building needs no CUDA.
using CopyToHost = int (*)(void* host, const void* device, size_t bytes, void* stream);

Status ordinary_memory;
uint32_t* mailbox = ordinary_memory.data();
CopyToHost copy_to_host = nullptr;

void post(const uint32_t* words) {
  for (size_t i = 0; i < Status().size(); ++i) std::atomic_ref(mailbox[i]).store(words[i], std::memory_order_relaxed);
}

Status latest() {
  Status words;
  for (size_t i = 0; i < words.size(); ++i) words[i] = std::atomic_ref(mailbox[i]).load(std::memory_order_relaxed);
  return words;
}

// A CPU's module reports on entering and on leaving each collective, so the time between the two is spent waiting.
constexpr size_t kIsComputing = 1;
std::atomic<int64_t> waited_ns = 0, waiting_since_ns = 0;

void time_waits(bool is_computing) {
  const int64_t now = meshcut::now_ns(), since = waiting_since_ns.exchange(is_computing ? 0 : now);
  if (since) waited_ns += now - since;
}

ffi::Error report_from_cpu(Words status, ffi::Result<Words>) {
  if (status.size_bytes() != sizeof(Status)) return ffi::Error::InvalidArgument("A status has five words.");
  post(status.typed_data());
  time_waits(status.typed_data()[kIsComputing]);
  return ffi::Error::Success();
}

meshcut::Trail trail;

// Takes the checksums of what a CPU has given to a collective and received from it. The status only orders the calls.
ffi::Error add_to_trail(Words, Word given, Word received, ffi::Result<Words>) {
  trail.add(meshcut::Trail::kGiven, [&] { return *given.typed_data(); });
  trail.add(meshcut::Trail::kReceived, [&] { return *received.typed_data(); });
  return ffi::Error::Success();
}

ffi::Error report_from_gpu(void* stream, Words status, ffi::Result<Words>) {
  if (status.size_bytes() != sizeof(Status)) return ffi::Error::InvalidArgument("A status has five words.");
  if (!copy_to_host) return ffi::Error::Success();  // This process is not a worker, so nobody reads the mailbox.
  const int code = copy_to_host(mailbox, status.typed_data(), sizeof(Status), stream);
  return code ? ffi::Error::Internal("cuMemcpyDtoHAsync failed with error " + std::to_string(code))
              : ffi::Error::Success();
}

XLA_FFI_DEFINE_HANDLER(kReportFromCpu, report_from_cpu, ffi::Ffi::Bind().Arg<Words>().Ret<Words>());
XLA_FFI_DEFINE_HANDLER(kAddToTrail, add_to_trail, ffi::Ffi::Bind().Arg<Words>().Arg<Word>().Arg<Word>().Ret<Words>());
XLA_FFI_DEFINE_HANDLER(kReportFromGpu, report_from_gpu,
                       ffi::Ffi::Bind().Ctx<ffi::PlatformStream<void*>>().Arg<Words>().Ret<Words>());

nb::dict table(XLA_FFI_Handler* handler) {
  nb::dict handlers;
  handlers["meshcut_report"] = nb::capsule(reinterpret_cast<void*>(handler));
  return handlers;
}

}  // namespace

NB_MODULE(_progress, module) {
  module.def("cpu_handlers", [] {
    nb::dict handlers = table(kReportFromCpu);
    handlers["meshcut_trail"] = nb::capsule(reinterpret_cast<void*>(kAddToTrail));
    return handlers;
  });
  module.def("cuda_handlers", [] { return table(kReportFromGpu); });
  module.def("begin_trail", [] { trail.begin(); });
  module.def("take_trail", [] { return meshcut::take_as_bytes(trail); });
  module.def("latest", latest);
  module.def("waited_s", [] { return waited_ns / 1e9; });
  module.def("clear", [] { post(Status().data()); });
  module.def("use_cuda", [](uintptr_t pinned_memory, uintptr_t copy_function) {
    mailbox = reinterpret_cast<uint32_t*>(pinned_memory);
    copy_to_host = reinterpret_cast<CopyToHost>(copy_function);
  });
}
