ripple_system_test(owners DEPS agent_rig agent_owners)
