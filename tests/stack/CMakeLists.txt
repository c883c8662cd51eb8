# On a small machine it runs alone, since a shop that is starved of CPU times out.
ripple_python_test(stack CORES 4)
ripple_python_test(bank CORES 4)
ripple_python_test(funnel CORES 1)
ripple_python_test(identity CORES 2)
ripple_python_test(servers CORES 3)
ripple_python_test(workloads CORES 2)
ripple_python_test(joining CORES 2)
ripple_python_test(monitoring CORES 2)
ripple_python_test(portable CORES 2)
# Beside compilers each hold tells less, and the tutorial waits for a chain to be proved.
ripple_python_test(manual TIMED)
# On a starved machine a plain server's answers are so late that its client has the records of a worker.
ripple_python_test(waiting TIMED)
