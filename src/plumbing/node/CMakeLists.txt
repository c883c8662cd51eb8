ripple_library(node DEPS base config metrics tasks TEST_DEPS cluster)
