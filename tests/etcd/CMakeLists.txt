ripple_system_test(etcd DEPS etcd_member_proto cluster controller_registry tasks)
ripple_test_cores(etcd_system 2)
