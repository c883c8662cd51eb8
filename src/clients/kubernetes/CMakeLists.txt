find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)
ripple_library(kubernetes DEPS base catalog_file config_proto lease_proto absl::time OpenSSL::SSL simdjson::simdjson
  nlohmann_json::nlohmann_json TEST_DEPS kubernetes_testing)
ripple_fuzzer(kubernetes_objects DEPS kubernetes)
