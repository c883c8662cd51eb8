find_package(nlohmann_json REQUIRED)
ripple_library(etcd_member
  DEPS PkgConfig::httplib nlohmann_json::nlohmann_json tasks etcd node etcd_member_proto)
