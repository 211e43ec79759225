// Copies a worker's state into slots and back, and hashes it. See runtime/worker/slots.py.

#include <nanobind/nanobind.h>
#include <nanobind/stl/pair.h>

#include <cerrno>
#include <optional>

#include "slot_file.h"

namespace nb = nanobind;
using namespace meshcut;

namespace {

// Handing over the GIL can cost milliseconds, so it is kept for arrays below this size.
constexpr size_t kLongBytes = 1 << 20;

// The bytes of a contiguous Python buffer. While they are held, other threads may run if the buffer is long.
class Bytes {
 public:
  Bytes(nb::handle object, int flags) {
    if (PyObject_GetBuffer(object.ptr(), &buffer_, flags)) throw nb::python_error();
    if (span().size() >= kLongBytes) unlocked_.emplace();
  }
  Bytes(const Bytes&) = delete;
  ~Bytes() {
    unlocked_.reset();
    PyBuffer_Release(&buffer_);
  }
  std::span<std::byte> span() const { return {static_cast<std::byte*>(buffer_.buf), static_cast<size_t>(buffer_.len)}; }

 private:
  Py_buffer buffer_;
  std::optional<nb::gil_scoped_release> unlocked_;
};

uint64_t hash(nb::handle array, uint64_t earlier) {
  const Bytes bytes(array, PyBUF_SIMPLE);
  Scan scan;
  scan.add(bytes.span().data(), bytes.span().size(), nullptr);
  return scan.hash(earlier);
}

std::pair<uint64_t, bool> write_array(SlotFile& file, size_t offset, nb::handle array, uint64_t earlier, uint64_t signs,
                                      uint64_t infinities) {
  Scan scan({signs, infinities});
  file.write(offset, Bytes(array, PyBUF_SIMPLE).span(), scan);
  return {scan.hash(earlier), scan.has_nan()};
}

uint64_t read_array(SlotFile& file, size_t offset, nb::handle array, uint64_t earlier) {
  Scan scan;
  file.read(offset, Bytes(array, PyBUF_WRITABLE).span(), scan);
  return scan.hash(earlier);
}

}  // namespace

NB_MODULE(_slots, module) {
  nb::register_exception_translator([](const std::exception_ptr& thrown, void*) {
    try {
      std::rethrow_exception(thrown);
    } catch (const SlotError& error) {
      errno = error.code().value();
      PyErr_SetFromErrno(PyExc_OSError);
    }
  });
  module.def("hash", hash);
  nb::class_<SlotFile>(module, "SlotFile")
      .def(nb::init<int, size_t, bool>())
      .def("allocate", &SlotFile::allocate, nb::call_guard<nb::gil_scoped_release>())
      .def("check", &SlotFile::check)
      .def("write", write_array)
      .def("read", read_array);
}
