pkg_check_modules(control_zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
ripple_library(control DEPS base catalog controller_proto evidence_proto map_proto metrics tasks absl::btree absl::flat_hash_set absl::synchronization PkgConfig::xxhash PkgConfig::control_zstd)
