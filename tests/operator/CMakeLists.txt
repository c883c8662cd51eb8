# Debian's own Python is the one that has its Selenium package.
foreach(name commands exit package page perimeter rules shared_rules up)
  add_test(NAME ${name}_system COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(${name}_system PROPERTIES LABELS system ENVIRONMENT BIN_DIR=${PROJECT_BINARY_DIR}/bin)
endforeach()
