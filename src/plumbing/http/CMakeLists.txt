find_package(OpenSSL REQUIRED)
ripple_library(http DEPS base pki OpenSSL::SSL absl::synchronization TEST_DEPS PkgConfig::httplib)
