ripple_system_test(etcd DEPS cluster tasks)
ripple_test_cores(etcd_system 2)
