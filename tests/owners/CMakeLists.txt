ripple_system_test(owners DEPS agent_rig agent_owners)
ripple_test_cores(owners_system 2)
