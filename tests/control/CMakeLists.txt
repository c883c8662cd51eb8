ripple_system_test(control DEPS cluster collector_client control_client tasks verify)
ripple_test_cores(control_system 2)
