ripple_library(etcd_member DEPS tasks etcd node etcd_member_proto)
