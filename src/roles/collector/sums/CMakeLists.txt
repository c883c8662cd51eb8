ripple_library(collector_sums DEPS collector_store sums tasks)
