ripple_library(engine_depends DEPS engine_stats budget absl::flat_hash_map)
