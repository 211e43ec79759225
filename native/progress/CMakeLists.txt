meshcut_module(_progress module.cc)
