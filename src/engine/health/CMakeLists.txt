ripple_library(engine_health DEPS engine_pairing engine_span health_proto absl::flat_hash_map absl::flat_hash_set absl::synchronization)
