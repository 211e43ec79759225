#include "unstack.h"

#include <cstddef>
#include <cstring>

namespace meshcut {
namespace {

namespace ffi = xla::ffi;

ffi::Error unstack(ffi::AnyBuffer stack, ffi::RemainingRets rows) {
  const auto* source = static_cast<const std::byte*>(stack.untyped_data());
  for (size_t i = 0; i < rows.size(); ++i) {
    auto row = rows.get<ffi::AnyBuffer>(i);
    if (row.has_error()) return row.error();
    const size_t bytes = row.value()->size_bytes();
    if (bytes * rows.size() != stack.size_bytes()) return ffi::Error::InvalidArgument("a result is not one row");
    std::memcpy(row.value()->untyped_data(), source + i * bytes, bytes);
  }
  return ffi::Error::Success();
}

}  // namespace

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutUnstack, unstack, ffi::Ffi::Bind().Arg<ffi::AnyBuffer>().RemainingRets());

}  // namespace meshcut
