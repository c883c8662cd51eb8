find_package(nlohmann_json REQUIRED)
ripple_library(chart_testing DEPS chart nlohmann_json::nlohmann_json)
