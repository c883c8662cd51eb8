find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)
ripple_library(mapfile DEPS base catalog controller_proto map_proto absl::strings simdjson::simdjson TEST_DEPS answers_proto nlohmann_json::nlohmann_json)
