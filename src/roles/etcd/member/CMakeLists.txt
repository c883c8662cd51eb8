ripple_library(etcd_member DEPS etcd node etcd_member_proto)
