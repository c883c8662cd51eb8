find_package(OpenSSL REQUIRED)
ripple_library(controller_archive
  DEPS archive_proto control engine_mapper rpc tasks absl::flat_hash_map OpenSSL::Crypto
  TEST_DEPS controller_testing)
