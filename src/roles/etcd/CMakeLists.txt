ripple_library(etcd DEPS base rpc etcd_proto PkgConfig::xxhash)
