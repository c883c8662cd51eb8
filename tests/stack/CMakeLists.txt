add_test(NAME stack_system COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/stack_test.py)
# On a small machine it runs alone, since a shop that is starved of CPU times out.
set_tests_properties(stack_system PROPERTIES LABELS system PROCESSORS 4
  ENVIRONMENT BIN_DIR=${PROJECT_BINARY_DIR}/bin)
