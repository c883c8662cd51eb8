ripple_library(sums DEPS records sums_proto absl::flat_hash_map)
