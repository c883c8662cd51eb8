ripple_system_test(run DEPS mapfile mesh_deploy)
ripple_test_cores(run_system 4)
