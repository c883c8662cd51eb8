ripple_system_test(flows DEPS mesh_bench)
# The testbed looks for ripplemap beside itself.
set_target_properties(flows_system_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
ripple_test_cores(flows_system 2)
