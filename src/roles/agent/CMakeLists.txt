ripple_library(agent DEPS agent_kernel agent_owners agent_threads collector_client engine_governor node rpc shipping traffic absl::flat_hash_map absl::node_hash_map absl::random_random
  TEST_DEPS collector_testing)
