#include "instruction_sets.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <optional>
#include <random>
#include <stdexcept>

#if defined(__x86_64__)
#include <sys/syscall.h>
#include <unistd.h>
#include <xmmintrin.h>
#endif

#include "../common/clock.h"
#include "workspaces.h"

namespace meshcut {
namespace {

using Gemm = void (*)(const Contraction&, const Workspace&);

struct InstructionSet {
  std::string name;
  Gemm gemm;
  void (*attend)(const Attention&, const Workspace&);
  std::optional<Element> only = {};  // A set of dot products serves one type of operand.
};

#if defined(__x86_64__)

// A matmul on which a dot product must give the bits of plain multiply-adds before it is used.
struct Trial {
  static constexpr int64_t kSide = 128, kRepeats = 8;
  char workspace[kWorkspaceBytes];
  uint16_t operands[2][kSide][kSide];
  uint32_t results[2][kSide * kSide];

  // Each row has exponents in one narrow range, so that sums cancel, round, underflow and overflow in some products.
  void fill() {
    std::minstd_rand random;
    constexpr uint16_t exponents[] = {127, 124, 0, 60, 64, 187, 191, 252};
    for (int64_t i = 0; i < 2 * kSide * kSide; ++i) {
      const uint16_t exponent = exponents[i / kSide % std::size(exponents)] + (random() >> 8) % 4;
      operands[i / kSide / kSide][i / kSide % kSide][i % kSide] = (random() >> 8 & 0x807f) | exponent << 7;
    }
  }

  // Returns the nanoseconds that one version takes to write results[which].
  int64_t multiply(Gemm gemm, Element type, int64_t terms, int which) {
    const Axis one{1, 0, 0, 0}, rows{kSide, kSide, 0, kSide}, columns{kSide, 0, kSide, 1}, depth{terms, 1, 1, 0};
    const auto nest = [](const Axis& axis) { return Nest{&axis, 1, 0, axis.size}; };
    const Element out_type = type == Element::kInt8 ? Element::kInt32 : Element::kF32;
    const Workspace scratch = workspace_in(workspace);
    const int64_t start = now_ns();
    gemm({type, out_type, operands[0], operands[1], results[which], nest(one), nest(rows), nest(columns), nest(depth),
          false},
         scratch);
    return now_ns() - start;
  }

  // Some processors have the bfloat16 instruction, but run it more slowly than the multiply-adds that it stands for.
  bool is_passed_by(const InstructionSet& dots) {
    int64_t plain_ns = INT64_MAX, dots_ns = INT64_MAX;
    for (int64_t repeat = 0; repeat < 2 * kRepeats; ++repeat) {
      const int64_t terms = repeat < kRepeats ? repeat * repeat + 1 : kSide;
      const int64_t ns[] = {multiply(gemm_avx512, *dots.only, terms, 0), multiply(dots.gemm, *dots.only, terms, 1)};
      if (std::memcmp(results[0], results[1], sizeof results[0]) != 0) return false;
      if (terms == kSide) plain_ns = std::min(plain_ns, ns[0]), dots_ns = std::min(dots_ns, ns[1]);
    }
    return dots_ns < plain_ns;
  }
};

bool passes_trial(const InstructionSet& dots) {
  Trial* trial = new (map_or_throw(sizeof(Trial))) Trial;
  trial->fill();
  const unsigned control = _mm_getcsr();
  _mm_setcsr(control | 0x8040);  // Subnormal numbers count as zero, as on XLA's threads.
  const bool passes = trial->is_passed_by(dots);
  _mm_setcsr(control);
  munmap(trial, sizeof(Trial));
  return passes;
}

// Linux saves the matrix registers only for a process that has asked it to (ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA).
bool may_use_amx() { return __builtin_cpu_supports("amx-bf16") && syscall(SYS_arch_prctl, 0x1023, 18) == 0; }

#endif

std::vector<InstructionSet> find_supported() {
  std::vector<InstructionSet> sets = {{"portable", gemm_portable, attend_portable}};
#if defined(__x86_64__)
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
    sets.push_back({"avx2", gemm_avx2, attend_avx2});
  }
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq")) {
    sets.push_back({"avx512", gemm_avx512, attend_avx512});
    const InstructionSet vnni{"avx512_vnni", gemm_avx512_vnni, nullptr, Element::kInt8};
    const InstructionSet bf16{"avx512_bf16", gemm_avx512_bf16, attend_avx512_bf16, Element::kBF16};
    if (__builtin_cpu_supports("avx512vnni") && passes_trial(vnni)) sets.push_back(vnni);
    if (__builtin_cpu_supports("avx512bf16") && passes_trial(bf16)) sets.push_back(bf16);
    const InstructionSet amx{"amx", gemm_amx, attend_amx, Element::kGroupedBF16};
    if (__builtin_cpu_supports("avx512bf16") && may_use_amx() && passes_trial(amx)) sets.push_back(amx);
  }
#endif
  return sets;
}

const std::vector<InstructionSet>& supported() {
  static const std::vector<InstructionSet> sets = find_supported();
  return sets;
}

std::atomic<size_t> left_out = 0;

const InstructionSet& set_for(Element type) {
  const auto serves = [&](const InstructionSet& set) { return set.only.value_or(type) == type; };
  return *std::find_if(supported().rbegin() + left_out, supported().rend(), serves);
}

}  // namespace

void run(const Contraction& contraction) { set_for(contraction.operand_type).gemm(contraction, BorrowedWorkspace()); }

void run(const Attention& attention) {
  set_for(attention.rounds_weights ? attention.type : Element::kF32).attend(attention, BorrowedWorkspace());
}

std::vector<std::string> instruction_sets() {
  std::vector<std::string> names;
  for (const InstructionSet& set : supported()) names.push_back(set.name);
  return names;
}

void use_instruction_set(const std::string& name) {
  const std::vector<std::string> names = instruction_sets();
  const auto found = std::find(names.rbegin(), names.rend(), name);
  if (found == names.rend()) throw std::invalid_argument("This machine cannot run " + name);
  left_out = found - names.rbegin();
}

}  // namespace meshcut
