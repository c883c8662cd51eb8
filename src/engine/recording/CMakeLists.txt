ripple_library(engine_recording DEPS engine_core recording_proto absl::flat_hash_map absl::flat_hash_set)
