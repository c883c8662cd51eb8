find_package(OpenSSL REQUIRED)
ripple_library(pki DEPS base notices_proto revocation_proto absl::flat_hash_map absl::strings absl::synchronization OpenSSL::Crypto)
ripple_fuzzer(certificates DEPS pki)
