ripple_program(follow_threads DEPS threads_rig)
ripple_python_test(witnesses TIMED)
