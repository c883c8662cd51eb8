ripple_library(agent DEPS agent_kernel collector_client node rpc absl::flat_hash_map absl::random_random)
