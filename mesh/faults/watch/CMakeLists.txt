ripple_library(faults_watch DEPS faults_history mesh_audit mesh_deploy mesh_process control_client tasks PkgConfig::httplib absl::hash absl::flat_hash_map)
