ripple_library(node
  DEPS base config metrics pki tasks absl::synchronization PkgConfig::grpc ${CMAKE_DL_LIBS}
  TEST_DEPS cluster etcd_member_proto rpc)
