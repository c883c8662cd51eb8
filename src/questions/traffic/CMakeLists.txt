find_package(nlohmann_json REQUIRED)
ripple_library(traffic DEPS catalog collector_client control engine_mapper absl::strings absl::time nlohmann_json::nlohmann_json TEST_DEPS catalog_file query collector_testing)
ripple_fuzzer(flow_lines DEPS traffic)
