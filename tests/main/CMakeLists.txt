ripple_library(test_main DEPS base GTest::gmock)
if(RIPPLEMAP_SANITIZE)
  target_compile_definitions(test_main PRIVATE CHECK_LEAKS)
endif()
