ripple_library(node DEPS base config metrics pki tasks TEST_DEPS cluster)
