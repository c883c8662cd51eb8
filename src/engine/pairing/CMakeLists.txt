ripple_library(engine_pairing DEPS engine_span absl::flat_hash_map)
