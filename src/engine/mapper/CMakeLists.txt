ripple_library(engine_mapper FOLDERS claims common gains plans rates seen
  DEPS engine_core engine_depends engine_health engine_stats budget mapper_state_proto absl::btree PkgConfig::xxhash
  TEST_DEPS engine_analyzer)
ripple_fuzzer(saved_state DEPS engine_mapper)
