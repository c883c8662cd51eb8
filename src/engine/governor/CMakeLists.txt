ripple_library(engine_governor DEPS base budget)
