#include "contraction.h"

#include <algorithm>
#include <cstring>

#include "gemm.h"
#include "instruction_sets.h"
#include "spare_thread.h"

namespace meshcut {
namespace {

namespace ffi = xla::ffi;

using Result = ffi::Result<ffi::AnyBuffer>;
using Start = ffi::BufferR0<ffi::S64>;
using Axes = ffi::Span<const int64_t>;

// An attribute holds each axis as four integers, and has at least one axis.
Nest nest_of(Axes numbers) {
  Nest nest{reinterpret_cast<const Axis*>(numbers.begin()), static_cast<int64_t>(numbers.size() / 4), 0, 1};
  for (int64_t i = 0; i < nest.rank; ++i) nest.end *= nest.axes[i].size;
  return nest;
}

Contraction contraction_of(ffi::AnyBuffer lhs, ffi::AnyBuffer rhs, ffi::AnyBuffer out, Axes batch, Axes rows,
                           Axes columns, Axes depth, bool grouped) {
  return {
      .operand_type = element_of(lhs.element_type(), grouped).value(),
      .out_type = element_of(out.element_type(), grouped).value(),
      .lhs = lhs.untyped_data(),
      .rhs = rhs.untyped_data(),
      .out = out.untyped_data(),
      .batch = nest_of(batch),
      .rows = nest_of(rows),
      .columns = nest_of(columns),
      .depth = nest_of(depth),
      .accumulate = false,
  };
}

template <class Pointer>
void advance(Pointer*& pointer, int64_t elements, ffi::AnyBuffer buffer) {
  using Byte = std::conditional_t<std::is_const_v<Pointer>, const char, char>;
  pointer = static_cast<Byte*>(pointer) + elements * static_cast<int64_t>(ffi::ByteWidth(buffer.element_type()));
}

// Runs one contraction. To accumulate, an extra operand shares its memory with the result. Tokens only order calls.
ffi::Error contract(ffi::AnyBuffer lhs, ffi::AnyBuffer rhs, Start lhs_start, Start rhs_start, Start out_start,
                    ffi::RemainingArgs, Result /*stamp*/, Result out, Axes batch, Axes rows, Axes columns, Axes depth,
                    bool accumulate, bool grouped) {
  if (*out_start.typed_data() < 0) return ffi::Error::Success();  // The sum is not wanted.
  Contraction contraction = contraction_of(lhs, rhs, *out, batch, rows, columns, depth, grouped);
  advance(contraction.lhs, *lhs_start.typed_data(), lhs);
  advance(contraction.rhs, *rhs_start.typed_data(), rhs);
  advance(contraction.out, *out_start.typed_data(), *out);
  contraction.accumulate = accumulate;
  run(contraction);
  return unless_halted();
}

ffi::Error transpose(ffi::AnyBuffer source, ffi::RemainingArgs, Result /*stamp*/, Result out, Axes batch, Axes rows,
                     Axes columns) {
  Contraction copy{};
  copy.operand_type = copy.out_type = ffi::ByteWidth(source.element_type()) == 4 ? Element::kInt32 : Element::kInt64;
  copy.lhs = source.untyped_data();
  copy.out = out->untyped_data();
  copy.batch = nest_of(batch);
  copy.rows = nest_of(rows);
  copy.columns = nest_of(columns);
  run(copy);
  return ffi::Error::Success();
}

// Runs a contraction for each group of consecutive rows, or of the depth, with its own slice of the other array.
// What no group covers is zero.
ffi::Error ragged_contract(ffi::AnyBuffer lhs, ffi::AnyBuffer rhs, ffi::Buffer<ffi::S32> sizes, ffi::RemainingArgs,
                           Result /*stamp*/, Result out, Axes batch, Axes rows, Axes columns, Axes depth, Axes groups,
                           bool ragged_depth, bool grouped) {
  std::memset(out->untyped_data(), 0, out->size_bytes());
  Contraction contraction = contraction_of(lhs, rhs, *out, batch, rows, columns, depth, grouped);
  const Axis group = *nest_of(groups).axes;
  Nest& ragged = ragged_depth ? contraction.depth : contraction.rows;
  const int64_t limit = ragged.end;
  for (int64_t index = 0; index < group.size; ++index) {
    ragged.end = std::clamp<int64_t>(ragged.begin + sizes.typed_data()[index], ragged.begin, limit);
    if (ragged.end > ragged.begin) run(contraction);
    ragged.begin = ragged.end;
    advance(contraction.rhs, group.rhs, rhs);
    advance(contraction.out, group.out, *out);
  }
  return unless_halted();
}

// Does nothing. Its results are its operands, in the same memory, but XLA cannot know that.
ffi::Error fence(ffi::RemainingArgs, ffi::RemainingRets) { return ffi::Error::Success(); }

}  // namespace

ffi::Error unless_halted() {
  return is_halted() ? ffi::Error(ffi::ErrorCode::kCancelled, "the step was aborted") : ffi::Error::Success();
}

std::optional<Element> element_of(ffi::DataType type, bool grouped) {
  switch (type) {
    case ffi::F16: return Element::kF16;
    case ffi::U16:  // bf16 arrives as uint16, because XLA would widen it otherwise.
      return grouped ? Element::kGroupedBF16 : Element::kBF16;
    case ffi::F32: return Element::kF32;
    case ffi::F64: return Element::kF64;
    case ffi::S8: return Element::kInt8;
    case ffi::S32: return Element::kInt32;
    case ffi::S64: return Element::kInt64;
    default: return std::nullopt;
  }
}

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutContract, contract,
                              ffi::Ffi::Bind()
                                  .Arg<ffi::AnyBuffer>()
                                  .Arg<ffi::AnyBuffer>()
                                  .Arg<Start>()
                                  .Arg<Start>()
                                  .Arg<Start>()
                                  .RemainingArgs()
                                  .Ret<ffi::AnyBuffer>()
                                  .Ret<ffi::AnyBuffer>()
                                  .Attr<Axes>("batch")
                                  .Attr<Axes>("rows")
                                  .Attr<Axes>("columns")
                                  .Attr<Axes>("depth")
                                  .Attr<bool>("accumulate")
                                  .Attr<bool>("grouped"));

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutRaggedContract, ragged_contract,
                              ffi::Ffi::Bind()
                                  .Arg<ffi::AnyBuffer>()
                                  .Arg<ffi::AnyBuffer>()
                                  .Arg<ffi::Buffer<ffi::S32>>()
                                  .RemainingArgs()
                                  .Ret<ffi::AnyBuffer>()
                                  .Ret<ffi::AnyBuffer>()
                                  .Attr<Axes>("batch")
                                  .Attr<Axes>("rows")
                                  .Attr<Axes>("columns")
                                  .Attr<Axes>("depth")
                                  .Attr<Axes>("groups")
                                  .Attr<bool>("ragged_depth")
                                  .Attr<bool>("grouped"));

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutTranspose, transpose,
                              ffi::Ffi::Bind()
                                  .Arg<ffi::AnyBuffer>()
                                  .RemainingArgs()
                                  .Ret<ffi::AnyBuffer>()
                                  .Ret<ffi::AnyBuffer>()
                                  .Attr<Axes>("batch")
                                  .Attr<Axes>("rows")
                                  .Attr<Axes>("columns"));

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutFence, fence, ffi::Ffi::Bind().RemainingArgs().RemainingRets());

}  // namespace meshcut
