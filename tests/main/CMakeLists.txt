ripple_library(system_test_main DEPS GTest::gmock)
