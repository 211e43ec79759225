# Each folder builds one extension module: transport/ -> meshcut._transport, and so on.
# Nothing is tuned to the building machine: a wheel must run, and give the same bits, on every machine of a job.
cmake_minimum_required(VERSION 3.18...3.31)
project(meshcut LANGUAGES CXX)

set(MESHCUT_MODULES transport cpu_kernels solver progress gloo clock slots)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()

find_package(Threads REQUIRED)
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)

function(python_package_folder package result)
  execute_process(
    COMMAND "${Python_EXECUTABLE}" -c
            "import importlib.util; print(importlib.util.find_spec('${package}').submodule_search_locations[0])"
    OUTPUT_VARIABLE folder OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  set(${result} "${folder}" PARENT_SCOPE)
endfunction()

python_package_folder(nanobind nanobind_folder)
find_package(nanobind CONFIG REQUIRED PATHS "${nanobind_folder}/cmake" NO_DEFAULT_PATH)

# XLA's foreign function interface is header-only.
python_package_folder(jaxlib jaxlib_folder)
add_library(xla_ffi INTERFACE)
target_include_directories(xla_ffi SYSTEM INTERFACE "${jaxlib_folder}/include")

# meshcut_module(_name source...)
function(meshcut_module name)
  nanobind_add_module(${name} NOMINSIZE NB_SUPPRESS_WARNINGS NB_DOMAIN meshcut ${ARGN})
  target_link_libraries(${name} PRIVATE xla_ffi Threads::Threads)
  # A fused multiply-add rounds differently, so the compiler may not introduce one by itself.
  target_compile_options(${name} PRIVATE -Wall -Wextra -Wno-psabi -ffp-contract=off)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY "${CMAKE_BINARY_DIR}")
  install(TARGETS ${name} LIBRARY DESTINATION meshcut)
endfunction()

foreach(module IN LISTS MESHCUT_MODULES)
  if(EXISTS "${CMAKE_CURRENT_SOURCE_DIR}/${module}/CMakeLists.txt")
    add_subdirectory(${module})
  endif()
endforeach()
