# The emulated machine runs this machine's programs and libraries.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_executable(load_programs load_programs.cc)
  target_link_libraries(load_programs threads_rig)
  add_test(NAME old_kernel_system
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/load_test.py $<TARGET_FILE:load_programs>)
  set_tests_properties(old_kernel_system PROPERTIES LABELS system)
endif()
