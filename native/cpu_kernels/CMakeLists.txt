# gemm.cc is compiled once for each instruction set, and the fastest that the machine has is chosen at run time.
# All of them give the same bits.
function(add_gemm name)
  add_library(gemm_${name} OBJECT gemm.cc)
  target_compile_definitions(gemm_${name} PRIVATE MESHCUT_GEMM=gemm_${name})
  target_compile_options(gemm_${name} PRIVATE -O3 -Wall -Wextra -Wno-psabi -ffp-contract=off -fvisibility=hidden)
  target_compile_options(gemm_${name} PRIVATE ${ARGN})
  target_link_libraries(_kernels PRIVATE gemm_${name})
endfunction()

meshcut_module(_kernels module.cc contraction.cc instruction_sets.cc spare_thread.cc stacks.cc threefry.cc unstack.cc
               block_pool.cc ledger.cc ../common/imports.cc)
target_link_libraries(_kernels PRIVATE ${CMAKE_DL_LIBS})

add_gemm(portable)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  add_gemm(avx2 -mavx2 -mfma -mf16c)
  set(avx512 -mavx512f -mavx512vl -mavx512bw -mavx512dq -mfma -mf16c)
  add_gemm(avx512 ${avx512})
  add_gemm(avx512_vnni ${avx512} -mavx512vnni -DMESHCUT_ONLY=int8_t)
  add_gemm(avx512_bf16 ${avx512} -mavx512bf16 -DMESHCUT_ONLY=BFloat16)
endif()
