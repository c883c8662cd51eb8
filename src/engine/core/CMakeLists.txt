find_package(TBB REQUIRED GLOBAL)
ripple_library(engine_core DEPS engine_pairing engine_stats budget analysis_proto absl::btree absl::flat_hash_map TBB::tbb)
