ripple_library(engine_pairing DEPS engine_span budget absl::flat_hash_map)
