ripple_library(detector DEPS collector_client control_client engine_analyzer engine_mapper leader_proto metrics node rpc tasks
  TEST_DEPS controller_leader controller_testing)
