ripple_library(node
  DEPS base config membership_proto metrics pki rpc tasks absl::random_random absl::synchronization PkgConfig::grpc ${CMAKE_DL_LIBS}
  TEST_DEPS cluster etcd_member_proto)
