ripple_library(control_client DEPS config control node questions_proto rpc absl::random_random TEST_DEPS pki)
