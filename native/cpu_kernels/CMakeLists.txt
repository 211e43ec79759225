meshcut_module(_kernels module.cc attention_call.cc contraction.cc instruction_sets.cc spare_thread.cc stacks.cc
               pooling.cc sort.cc threefry.cc unstack.cc workspaces.cc block_pool.cc ledger.cc ../common/imports.cc)
target_link_libraries(_kernels PRIVATE ${CMAKE_DL_LIBS})

# The kernels are compiled once for each instruction set, and the fastest that the machine has is chosen at run time.
# All of them give the same bits.
function(add_instruction_set name sources)
  add_library(kernels_${name} OBJECT ${sources})
  target_compile_definitions(kernels_${name} PRIVATE MESHCUT_GEMM=gemm_${name} MESHCUT_ATTEND=attend_${name})
  target_compile_options(kernels_${name} PRIVATE -O3 -Wall -Wextra -Wno-psabi -ffp-contract=off -fvisibility=hidden)
  target_compile_options(kernels_${name} PRIVATE ${ARGN})
  target_link_libraries(_kernels PRIVATE kernels_${name})
endfunction()

set(both "gemm.cc;attention.cc")
add_instruction_set(portable "${both}")
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  add_instruction_set(avx2 "${both}" -mavx2 -mfma -mf16c)
  set(avx512 -mavx512f -mavx512vl -mavx512bw -mavx512dq -mfma -mf16c)
  add_instruction_set(avx512 "${both}" ${avx512})
  add_instruction_set(avx512_vnni gemm.cc ${avx512} -mavx512vnni -DMESHCUT_ONLY=int8_t)
  add_instruction_set(avx512_bf16 "${both}" ${avx512} -mavx512bf16 -DMESHCUT_ONLY=BFloat16)
  add_instruction_set(amx "${both}" ${avx512} -mavx512bf16 -mamx-tile -mamx-bf16 -DMESHCUT_ONLY=GroupedBFloat16)
endif()
