ripple_system_test(agent DEPS agent_rig)
# It times holds and allows no retransmission, and other tests have processes at real-time priority.
set_tests_properties(agent_system PROPERTIES RUN_SERIAL ON)
