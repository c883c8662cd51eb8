# A pooled service earns a dozen holds a minute, which prove its calls in time only on quiet cores.
ripple_python_test(kubernetes TIMED)
ripple_python_test(chart CORES 1)
