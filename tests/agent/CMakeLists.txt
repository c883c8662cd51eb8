# It times holds and allows no retransmission, and other tests have processes at real-time priority.
ripple_system_test(agent TIMED DEPS agent agent_rig)
