ripple_library(netflow_ingest DEPS netflow_decode catalog metrics records tasks config_proto waiting_proto PkgConfig::xxhash absl::btree absl::flat_hash_set absl::synchronization TEST_DEPS config)
ripple_fuzzer(flow_exports DEPS netflow_ingest config)
# g++ 12 takes a leaf of Abseil's B-tree for an inner node, on a path that can't run.
set_source_files_properties(open_spans.cc PROPERTIES COMPILE_OPTIONS -Wno-array-bounds)
ripple_fuzzer(waiting_exports RUNS 300 DEPS netflow_ingest)
