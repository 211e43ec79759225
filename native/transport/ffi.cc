#include "ffi.h"

#include "generation.h"
#include "xla/ffi/api/ffi.h"

namespace meshcut {
namespace {

namespace ffi = xla::ffi;
using Token = ffi::Buffer<ffi::S32>;

struct Registry {
  std::mutex mutex;
  std::map<int32_t, std::shared_ptr<Generation>> generations;
};

Registry& registry() {
  // It is never destroyed, because a call may still be blocked when the process exits.
  static auto* instance = new Registry;
  return *instance;
}

std::shared_ptr<Generation> find_generation(Token token) {
  std::lock_guard lock(registry().mutex);
  auto found = registry().generations.find(*token.typed_data());
  return found == registry().generations.end() ? nullptr : found->second;
}

Bytes memory(ffi::AnyBuffer buffer) { return {static_cast<std::byte*>(buffer.untyped_data()), buffer.size_bytes()}; }

// Returns the memory of the first `sources` operands, and then of all results. The token is in neither list.
Buffers buffers(ffi::RemainingArgs operands, size_t sources, ffi::RemainingRets results) {
  thread_local std::vector<Bytes> list;
  list.clear();
  for (size_t i = 0; i < sources; ++i) list.push_back(memory(*operands.get<ffi::AnyBuffer>(i)));
  for (size_t i = 0; i < results.size(); ++i) list.push_back(memory(**results.get<ffi::AnyBuffer>(i)));
  return list;
}

template <typename Action>
ffi::Error on_generation(Token token, Action action) {
  std::shared_ptr<Generation> generation = find_generation(token);
  if (!generation) return {ffi::ErrorCode::kFailedPrecondition, "The transport is not connected"};
  if (action(*generation)) return ffi::Error::Success();
  return {ffi::ErrorCode::kAborted, generation->fault()->reason};
}

// Reads the flag that follows the sources. If it is false, the collective moves nothing.
bool is_wanted(ffi::RemainingArgs operands, size_t moves) {
  return *operands.get<ffi::Buffer<ffi::PRED>>(moves)->typed_data();
}

// Runs a collective on the calling thread. The results are the destinations, and then the scratch buffer.
template <Half half>
ffi::Error transfer(Token token, ffi::RemainingArgs operands, ffi::Result<Token>, ffi::RemainingRets results,
                    uint64_t key, uint32_t site) {
  size_t moves = results.size() - 1;
  if (!is_wanted(operands, moves)) return ffi::Error::Success();
  return on_generation(token, [&](Generation& generation) {
    return generation.transfer({key, site, half}, buffers(operands, moves, results));
  });
}

// Starts a background collective. The results are the sources, the destinations, and then the scratch buffer.
ffi::Error begin(Token token, ffi::RemainingArgs operands, ffi::Result<Token>, ffi::RemainingRets results, uint64_t key,
                 uint32_t site) {
  bool wanted = is_wanted(operands, results.size() / 2);
  return on_generation(token, [&](Generation& generation) {
    return generation.begin({key, site}, buffers(operands, 0, results), wanted);
  });
}

ffi::Error finish(Token token, ffi::RemainingArgs operands, ffi::Result<Token>, ffi::RemainingRets results) {
  return on_generation(token, [&](Generation& generation) { return generation.finish(buffers(operands, 0, results)); });
}

ffi::Error rejoin(Token token, ffi::RemainingArgs, ffi::Result<Token>, ffi::RemainingRets) {
  return on_generation(token, [](Generation& generation) {
    generation.rejoin();
    return true;
  });
}

// Opens a stream. The results are as for begin(), and `table` holds the five fields of each Slab.
ffi::Error open_stream(Token token, ffi::RemainingArgs operands, ffi::Result<Token>, ffi::RemainingRets results,
                       uint32_t site, ffi::Span<const int64_t> table, bool is_outgoing) {
  thread_local std::vector<Slab> slabs;
  slabs.clear();
  auto at = [&](size_t i) { return static_cast<uint64_t>(table[i]); };
  for (size_t i = 0; i < table.size(); i += 5) slabs.push_back({at(i), at(i + 1), at(i + 2), at(i + 3), at(i + 4)});
  return on_generation(token, [&](Generation& generation) {
    generation.stream(site).open(site, slabs, buffers(operands, 0, results));
    return is_outgoing || generation.stream(site).send_all(generation);
  });
}

// Reads the row number, which is the last operand but one. The last only orders the call.
int32_t row_number(ffi::RemainingArgs operands) {
  return *operands.get<ffi::Buffer<ffi::S32>>(operands.size() - 2)->typed_data();
}

ffi::Error take(Token token, ffi::RemainingArgs operands, ffi::Result<Token>, ffi::RemainingRets results,
                uint32_t site) {
  Buffers rows = buffers(operands, 0, results);
  return on_generation(token, [&](Generation& generation) {
    return generation.stream(site).take(generation, row_number(operands), rows);
  });
}

ffi::Error give(Token token, ffi::RemainingArgs operands, ffi::Result<Token>, ffi::RemainingRets results,
                uint32_t site) {
  Buffers rows = buffers(operands, operands.size() - 2, results);
  return on_generation(token, [&](Generation& generation) {
    return generation.stream(site).give(generation, row_number(operands), rows);
  });
}

ffi::Error close_stream(Token token, ffi::RemainingArgs operands, ffi::Result<Token>, ffi::RemainingRets results,
                        uint32_t site) {
  return on_generation(token, [&](Generation& generation) {
    return generation.stream(site).close(generation, buffers(operands, 0, results));
  });
}

auto signature() { return ffi::Ffi::Bind().Arg<Token>().RemainingArgs().Ret<Token>().RemainingRets(); }
auto with_call() { return signature().Attr<uint64_t>("key").Attr<uint32_t>("site"); }

XLA_FFI_DEFINE_HANDLER(kTransfer, transfer<Half::kBoth>, with_call());
XLA_FFI_DEFINE_HANDLER(kSend, transfer<Half::kSend>, with_call());
XLA_FFI_DEFINE_HANDLER(kReceive, transfer<Half::kReceive>, with_call());
XLA_FFI_DEFINE_HANDLER(kBegin, begin, with_call());
XLA_FFI_DEFINE_HANDLER(kFinish, finish, signature());
XLA_FFI_DEFINE_HANDLER(kRejoin, rejoin, signature());
XLA_FFI_DEFINE_HANDLER(
    kOpenStream, open_stream,
    signature().Attr<uint32_t>("site").Attr<ffi::Span<const int64_t>>("table").Attr<bool>("is_outgoing"));
XLA_FFI_DEFINE_HANDLER(kTake, take, signature().Attr<uint32_t>("site"));
XLA_FFI_DEFINE_HANDLER(kGive, give, signature().Attr<uint32_t>("site"));
XLA_FFI_DEFINE_HANDLER(kCloseStream, close_stream, signature().Attr<uint32_t>("site"));

}  // namespace

void bind_token(int32_t token, std::shared_ptr<Generation> generation) {
  std::lock_guard lock(registry().mutex);
  if (generation) {
    registry().generations[token] = std::move(generation);
  } else {
    registry().generations.erase(token);
  }
}

std::map<std::string, void*> ffi_targets() {
  return {{"meshcut_transfer", reinterpret_cast<void*>(kTransfer)},
          {"meshcut_send", reinterpret_cast<void*>(kSend)},
          {"meshcut_receive", reinterpret_cast<void*>(kReceive)},
          {"meshcut_begin", reinterpret_cast<void*>(kBegin)},
          {"meshcut_finish", reinterpret_cast<void*>(kFinish)},
          {"meshcut_rejoin", reinterpret_cast<void*>(kRejoin)},
          {"meshcut_open_stream", reinterpret_cast<void*>(kOpenStream)},
          {"meshcut_take", reinterpret_cast<void*>(kTake)},
          {"meshcut_give", reinterpret_cast<void*>(kGive)},
          {"meshcut_close_stream", reinterpret_cast<void*>(kCloseStream)}};
}

}  // namespace meshcut
