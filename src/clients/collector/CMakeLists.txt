find_package(nlohmann_json REQUIRED)
ripple_library(collector_client DEPS records sums tasks collector_proto rpc absl::random_random
  nlohmann_json::nlohmann_json TEST_DEPS collector_testing)
