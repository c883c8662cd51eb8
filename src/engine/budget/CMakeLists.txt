ripple_library(budget)
