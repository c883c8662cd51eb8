pkg_check_modules(cares REQUIRED IMPORTED_TARGET GLOBAL libcares)
ripple_library(reverse_dns DEPS base absl::flat_hash_map absl::synchronization PkgConfig::cares)
