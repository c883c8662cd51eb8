pkg_check_modules(kissfft REQUIRED IMPORTED_TARGET GLOBAL kissfft-float)
ripple_library(engine_pulse DEPS engine_mapper engine_stats budget absl::flat_hash_map PkgConfig::kissfft TBB::tbb)
