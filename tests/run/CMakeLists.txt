ripple_system_test(run CORES 4 DEPS mapfile mesh_deploy)
ripple_python_test(verdicts)
