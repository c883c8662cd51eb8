ripple_system_test(engine DEPS mesh_generate sim_report)
ripple_test_cores(engine_system 8)
