pkg_check_modules(kissfft REQUIRED IMPORTED_TARGET GLOBAL kissfft-float)
ripple_library(engine_pulse DEPS engine_pairing engine_stats budget pulse_proto absl::flat_hash_map PkgConfig::kissfft TBB::tbb)
