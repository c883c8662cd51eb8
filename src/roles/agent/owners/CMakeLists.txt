ripple_library(agent_owners DEPS agent_kernel absl::flat_hash_map absl::strings)
