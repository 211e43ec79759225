#include "attention_call.h"

#include "attention.h"
#include "contraction.h"
#include "instruction_sets.h"

namespace meshcut {
namespace {

namespace ffi = xla::ffi;

// Hands out a call's operands and results in order. The first result is a token, and so is the last operand.
class Buffers {
 public:
  Buffers(ffi::RemainingArgs operands, ffi::RemainingRets results) : operands_(operands), results_(results) {}

  template <class... T>
  void take_operands(T*&... pointers) {
    ((pointers = static_cast<T*>(next_operand().untyped_data())), ...);
  }

  template <class... T>
  void take_results(T*&... pointers) {
    ((pointers = static_cast<T*>(results_.get<ffi::AnyBuffer>(++result_).value()->untyped_data())), ...);
  }

  template <class T>
  void take_operand(ScoreArray<T>& array) {
    const ffi::AnyBuffer buffer = next_operand();
    array = {static_cast<const T*>(buffer.untyped_data()), {buffer.dimensions().begin(), buffer.dimensions().size()}};
  }

 private:
  ffi::AnyBuffer next_operand() { return operands_.get<ffi::AnyBuffer>(operand_++).value(); }

  ffi::RemainingArgs operands_;
  ffi::RemainingRets results_;
  size_t operand_ = 0, result_ = 0;
};

ffi::Error attend(ffi::AnyBuffer q, ffi::AnyBuffer k, ffi::AnyBuffer v, ffi::RemainingArgs operands,
                  ffi::RemainingRets results, bool backward, float scale, float fill, float cap, bool adds_fill,
                  bool biases_fill, bool zeroes_empty_rows, bool rounds_weights, bool has_bias, bool has_mask,
                  bool has_sink, int64_t range_count, bool grouped) {
  const size_t batch_rank = k.dimensions().size() - 3;
  Attention attention{};
  attention.type = element_of(q.element_type(), grouped && rounds_weights).value();
  attention.batch = {q.dimensions().begin(), batch_rank};
  attention.queries = q.dimensions()[batch_rank];
  attention.heads = q.dimensions()[batch_rank + 1];
  attention.groups = q.dimensions()[batch_rank + 2];
  attention.keys = k.dimensions()[batch_rank];
  attention.features = k.dimensions().back();
  attention.value_features = v.dimensions().back();
  attention.q = q.untyped_data();
  attention.k = k.untyped_data();
  attention.v = v.untyped_data();
  attention.scale = scale;
  attention.fill = fill;
  attention.cap = cap;
  attention.adds_fill = adds_fill;
  attention.biases_fill = biases_fill && has_bias;
  attention.zeroes_empty_rows = zeroes_empty_rows;
  attention.rounds_weights = rounds_weights;

  Buffers buffers(operands, results);
  if (backward) {
    buffers.take_operands(attention.out, attention.shift, attention.total, attention.d_out);
    buffers.take_results(attention.d_q, attention.d_k, attention.d_v, attention.means);
  } else {
    buffers.take_results(attention.out, attention.shift, attention.total);
  }
  if (has_bias) buffers.take_operand(attention.bias);
  if (has_mask) buffers.take_operand(attention.mask);
  if (range_count > kMostRanges) return ffi::Error::InvalidArgument("Attention has too many ranges.");
  Range ranges[kMostRanges];
  for (Range& range : std::span(ranges, range_count)) {
    for (auto* array : {&range.low, &range.high, &range.position}) buffers.take_operand(*array);
  }
  attention.ranges = std::span(ranges, range_count);
  if (has_sink) buffers.take_operand(attention.sink);
  run(attention);
  return unless_halted();
}

}  // namespace

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutAttend, attend,
                              ffi::Ffi::Bind()
                                  .Arg<ffi::AnyBuffer>()
                                  .Arg<ffi::AnyBuffer>()
                                  .Arg<ffi::AnyBuffer>()
                                  .RemainingArgs()
                                  .RemainingRets()
                                  .Attr<bool>("backward")
                                  .Attr<float>("scale")
                                  .Attr<float>("fill")
                                  .Attr<float>("cap")
                                  .Attr<bool>("adds_fill")
                                  .Attr<bool>("biases_fill")
                                  .Attr<bool>("zeroes_empty_rows")
                                  .Attr<bool>("rounds_weights")
                                  .Attr<bool>("has_bias")
                                  .Attr<bool>("has_mask")
                                  .Attr<bool>("has_sink")
                                  .Attr<int64_t>("ranges")
                                  .Attr<bool>("grouped"));

}  // namespace meshcut
