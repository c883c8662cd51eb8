ripple_library(node DEPS base config metrics pki tasks TEST_DEPS cluster)
target_link_options(node_test PRIVATE -Wl,--wrap=syscall)
