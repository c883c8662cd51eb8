ripple_library(engine_pulse DEPS engine_depends pulse_proto absl::flat_hash_map TBB::tbb)
ripple_fuzzer(pulse_wire DEPS engine_pulse)
