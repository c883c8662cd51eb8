ripple_library(catalog DEPS base catalog_proto absl::flat_hash_map)
