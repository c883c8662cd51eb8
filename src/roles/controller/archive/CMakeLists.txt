find_package(OpenSSL REQUIRED)
ripple_library(controller_archive
  DEPS archive_proto archive_index_proto collector_client control metrics rpc tasks absl::btree absl::flat_hash_map
  absl::synchronization OpenSSL::Crypto PkgConfig::xxhash
  TEST_DEPS control_client controller_testing)
ripple_fuzzer(stored_map DEPS controller_archive)
