ripple_system_test(exports CORES 4 DEPS mesh_run)
# The mesh tool looks for its other programs beside itself.
set_target_properties(exports_system_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
ripple_python_test(kills)
if(RIPPLEMAP_SANITIZE)
  add_dependencies(sanitized_tests ripplemap)
endif()
