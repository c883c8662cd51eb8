find_package(nlohmann_json REQUIRED)
ripple_library(traffic DEPS catalog collector_client nlohmann_json::nlohmann_json TEST_DEPS collector_testing)
