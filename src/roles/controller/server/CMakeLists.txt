ripple_library(controller_server CORES 2
  DEPS api controller_leader controller_members catalog_file config kubernetes node questions_proto
  TEST_DEPS collector_testing control_client controller_testing pki)
