ripple_library(agent_rig DEPS agent_kernel mesh_audit mesh_lab collector_proto config records rpc)
target_compile_definitions(agent_rig PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}" BIN_DIR="${PROJECT_BINARY_DIR}/bin")
