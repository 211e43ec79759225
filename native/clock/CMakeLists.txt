meshcut_module(_clock module.cc ../common/imports.cc)
