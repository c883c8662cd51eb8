ripple_python_test(kubernetes CORES 4)
