find_package(nlohmann_json REQUIRED)
ripple_library(chart DEPS cluster kubernetes nlohmann_json::nlohmann_json PkgConfig::httplib TEST_DEPS chart_testing)
