ripple_library(control_client DEPS config control node rpc absl::random_random TEST_DEPS pki)
