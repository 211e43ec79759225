meshcut_module(_search bindings.cc cost.cc elimination.cc labels.cc moves.cc search.cc)
