ripple_library(controller_leader CORES 2
  DEPS controller_registry controller_shard controller_sources collector_client recording_proto absl::synchronization
  TEST_DEPS collector_testing controller_testing detector)
