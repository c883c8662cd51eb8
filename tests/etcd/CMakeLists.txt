ripple_system_test(etcd CORES 2 DEPS cluster http)
