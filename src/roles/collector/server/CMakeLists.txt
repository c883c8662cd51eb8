ripple_library(collector_server CORES 2 DEPS collector_store collector_sums collector_client collector_exports engine_mapper node tasks
  TEST_DEPS collector_testing)
