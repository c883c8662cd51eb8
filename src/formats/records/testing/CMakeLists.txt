ripple_library(records_testing DEPS records)
