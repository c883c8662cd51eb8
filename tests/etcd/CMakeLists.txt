ripple_system_test(etcd DEPS cluster)
ripple_test_cores(etcd_system 2)
