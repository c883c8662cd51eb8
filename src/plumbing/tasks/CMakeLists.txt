ripple_library(tasks DEPS base)
