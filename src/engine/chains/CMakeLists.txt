ripple_library(engine_chains DEPS engine_core)
