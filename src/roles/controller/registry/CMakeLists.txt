ripple_library(controller_registry
  DEPS collector_client controller_archive controller_limits catalog engine_stats etcd PkgConfig::xxhash
  TEST_DEPS controller_testing)
