ripple_system_test(faults DEPS faults_trial)
ripple_test_cores(faults_system 4)
