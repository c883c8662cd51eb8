ripple_system_test(depends CORES 4 DEPS mesh_run verify)
# The mesh tool looks for its other programs beside itself.
set_target_properties(depends_system_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
