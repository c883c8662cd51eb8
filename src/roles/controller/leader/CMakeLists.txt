ripple_library(controller_leader
  DEPS controller_registry controller_shard collector_client absl::synchronization
  TEST_DEPS collector_testing controller_testing detector)
ripple_test_cores(controller_leader 2)
