find_package(nlohmann_json REQUIRED)
ripple_library(agent_owners DEPS agent_kernel collector_proto nlohmann_json::nlohmann_json absl::flat_hash_map absl::strings)
