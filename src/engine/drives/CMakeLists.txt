ripple_library(engine_drives DEPS engine_core)
