meshcut_module(_solver bindings.cc cost.cc elimination.cc costed_strategies.cc moves.cc solver.cc)
