ripple_system_test(machines DEPS mesh_lab mesh_deploy)
