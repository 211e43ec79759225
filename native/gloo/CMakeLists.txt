meshcut_module(_gloo module.cc frames.cc waits.cc ../common/imports.cc)
target_link_libraries(_gloo PRIVATE ${CMAKE_DL_LIBS})
