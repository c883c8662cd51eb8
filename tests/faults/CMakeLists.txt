ripple_system_test(faults DEPS faults_trial)
# Agents rightly hold little where other tests make timers late, and this short run must prove a call.
set_tests_properties(faults_system PROPERTIES RUN_SERIAL ON)
