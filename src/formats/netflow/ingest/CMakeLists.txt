ripple_library(netflow_ingest DEPS netflow_decode catalog metrics records intake_proto PkgConfig::xxhash absl::flat_hash_set absl::synchronization TEST_DEPS config collector_exports)
ripple_fuzzer(flow_exports DEPS netflow_ingest config)
ripple_fuzzer(flow_rows DEPS netflow_ingest)
