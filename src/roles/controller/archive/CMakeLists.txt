find_package(OpenSSL REQUIRED)
ripple_library(controller_archive
  DEPS archive_proto control metrics rpc tasks absl::btree absl::flat_hash_map OpenSSL::Crypto
  TEST_DEPS control_client controller_testing)
