find_package(OpenSSL REQUIRED)
ripple_library(pki DEPS base absl::strings OpenSSL::Crypto)
