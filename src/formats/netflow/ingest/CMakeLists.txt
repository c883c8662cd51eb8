ripple_library(netflow_ingest DEPS netflow_decode catalog metrics records config_proto waiting_proto PkgConfig::xxhash absl::flat_hash_set TEST_DEPS config)
ripple_fuzzer(flow_exports DEPS netflow_ingest config)
