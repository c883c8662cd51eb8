ripple_library(verify DEPS control engine_stats TEST_DEPS query)
