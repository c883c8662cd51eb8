ripple_library(controller_sources DEPS catalog)
