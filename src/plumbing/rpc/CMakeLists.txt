ripple_library(rpc DEPS base pki config_proto notices_proto absl::synchronization PkgConfig::grpc TEST_DEPS etcd_proto)
