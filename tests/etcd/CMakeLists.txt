ripple_system_test(etcd DEPS cluster controller_registry tasks)
ripple_test_cores(etcd_system 2)
