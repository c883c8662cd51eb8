ripple_library(controller_leader
  DEPS controller_registry collector_client engine_mapper leader_proto metrics absl::synchronization
  TEST_DEPS collector_testing controller_testing)
