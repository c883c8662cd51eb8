ripple_system_test(machines DEPS mesh_lab mesh_deploy)
ripple_test_cores(machines_system 4)
