ripple_library(controller_server
  DEPS api controller_leader catalog_file config node
  TEST_DEPS collector_testing control_client controller_testing pki)
ripple_test_cores(controller_server 2)
