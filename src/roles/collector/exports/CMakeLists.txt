ripple_library(collector_exports FOLDERS upgrade DEPS netflow_ingest collector_client control_client node waiting_proto PkgConfig::xxhash
  TEST_DEPS cluster collector_testing)
ripple_fuzzer(waiting_exports RUNS 300 DEPS collector_exports)
