meshcut_module(_slots module.cc scan.cc slot_file.cc)

function(add_scan_loop name)
  add_library(scan_${name} OBJECT scan_lines.cc)
  target_compile_definitions(scan_${name} PRIVATE MESHCUT_SCAN_LINES=scan_lines_${name})
  target_compile_options(scan_${name} PRIVATE -O3 -Wall -Wextra -fvisibility=hidden ${ARGN})
  target_link_libraries(_slots PRIVATE scan_${name})
endfunction()

add_scan_loop(portable)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  add_scan_loop(avx2 -mavx2)
  add_scan_loop(avx512 -mavx512f)
endif()
