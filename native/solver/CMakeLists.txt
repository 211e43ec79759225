meshcut_module(_solver bindings.cc cost.cc elimination.cc labels.cc moves.cc search.cc)
