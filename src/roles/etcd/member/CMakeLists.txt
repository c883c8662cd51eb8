find_package(OpenSSL REQUIRED)
ripple_library(etcd_member DEPS tasks etcd node etcd_member_proto absl::random_random absl::synchronization OpenSSL::SSL)
