ripple_library(collector_store DEPS records collector_proto segment_index_proto absl::btree absl::random_random
  TEST_DEPS collector_testing)
ripple_fuzzer(collector_files DEPS collector_store sums)
