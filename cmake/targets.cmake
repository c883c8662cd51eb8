# The kinds of target that folders declare.
include(GoogleTest)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(GTest REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(absl REQUIRED)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
find_program(BPF_COMPILER clang REQUIRED)
find_program(BPFTOOL bpftool PATHS /usr/sbin REQUIRED)
add_custom_target(sanitized_tests)  # the unit tests and the fuzzers
add_custom_target(layers ALL COMMAND ${CMAKE_COMMAND} -P cmake/layers.cmake WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})

# Each case of a test program is a test of its own, named NAME.Suite.Case. These arguments describe them:
#   CORES N  ctest keeps N cores for each case. On a machine with no more than that, the case runs alone.
#   TIMED    The cases measure real delays, so scripts/test runs them in turn, on cores that nothing else uses.
function(ripple_case_properties result label)
  set(properties LABELS ${label} TIMEOUT 900)
  if(arg_TIMED)
    set(properties LABELS timed_${label} TIMEOUT 900 RUN_SERIAL ON)
  elseif(arg_CORES)
    list(APPEND properties PROCESSORS ${arg_CORES})
  endif()
  set(${result} ${properties} PARENT_SCOPE)
endfunction()

function(ripple_register_cases target name label)
  ripple_case_properties(properties ${label})
  gtest_discover_tests(${target} TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                       PROPERTIES ${properties})
endfunction()

# ripple_library(NAME [CORES N] [FOLDERS ...] [DEPS ...] [TEST_DEPS ...])
# Builds the *.cc of this folder and of the FOLDERS in it into library NAME, and their *_test.cc into the unit test
# NAME_test.
function(ripple_library name)
  cmake_parse_arguments(arg "" "CORES" "FOLDERS;DEPS;TEST_DEPS" ${ARGN})
  list(TRANSFORM arg_FOLDERS APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${arg_FOLDERS})
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  set(scope INTERFACE)
  if(sources)
    set(scope PUBLIC)
    add_library(${name} STATIC ${sources})
  else()
    add_library(${name} INTERFACE)
  endif()
  target_include_directories(${name} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} ${scope} ${arg_DEPS})
  # ThreadSanitizer is for the servers and what they are made of.
  if(RIPPLEMAP_SANITIZE_THREADS AND NOT CMAKE_CURRENT_SOURCE_DIR MATCHES "/src/(roles|clients|plumbing|questions/api)")
    return()
  endif()
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test ${name} ${arg_TEST_DEPS} test_main)
    target_compile_definitions(${name}_test PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    add_dependencies(sanitized_tests ${name}_test)
    ripple_register_cases(${name}_test ${name} unit)
  endif()
endfunction()

# ripple_program(NAME DEPS ...): builds the folder's *.cc into bin/NAME.
function(ripple_program name)
  cmake_parse_arguments(arg "" "" "DEPS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  target_link_libraries(${name} ${arg_DEPS})
  target_compile_definitions(${name} PRIVATE RIPPLEMAP_VERSION="${PROJECT_VERSION}")
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endfunction()

# ripple_proto(NAME [GRPC] [DEPS ...]): builds proto/NAME.proto into library NAME_proto.
function(ripple_proto name)
  cmake_parse_arguments(arg "GRPC" "" "DEPS" ${ARGN})
  set(stem ${PROJECT_BINARY_DIR}/proto/${name})
  set(outputs ${stem}.pb.cc ${stem}.pb.h)
  set(flags --cpp_out=${PROJECT_BINARY_DIR})
  set(libraries protobuf::libprotobuf)
  if(arg_GRPC)
    list(APPEND outputs ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
    list(APPEND flags --grpc_out=${PROJECT_BINARY_DIR} --plugin=protoc-gen-grpc=${GRPC_PLUGIN})
    list(APPEND libraries PkgConfig::grpc)
  endif()
  list(TRANSFORM arg_DEPS APPEND _proto)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR} ${flags} ${PROJECT_SOURCE_DIR}/proto/${name}.proto
    DEPENDS ${name}.proto)
  add_library(${name}_proto STATIC ${outputs})
  target_include_directories(${name}_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
  target_link_libraries(${name}_proto PUBLIC ${libraries} ${arg_DEPS})
endfunction()

# ripple_bpf_skeleton(NAME STRUCT [FLAGS ...] [DEPENDS ...]): compiles bpf/NAME.bpf.c, and wraps it in NAME.skel.h.
function(ripple_bpf_skeleton name struct)
  cmake_parse_arguments(arg "" "" "FLAGS;DEPENDS" ${ARGN})
  file(GLOB headers CONFIGURE_DEPENDS bpf/*.h)
  add_custom_command(
    OUTPUT ${name}.skel.h
    COMMAND ${BPF_COMPILER} -O2 -g -Wall -Werror -target bpf -mcpu=v3 -ffreestanding ${arg_FLAGS}
            -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -I${PROJECT_SOURCE_DIR}/src
            -c ${CMAKE_CURRENT_SOURCE_DIR}/bpf/${name}.bpf.c -o ${name}.debug.o
    COMMAND ${BPFTOOL} gen object ${name}.bpf.o ${name}.debug.o
    COMMAND ${BPFTOOL} gen skeleton ${name}.bpf.o name ${struct} > ${name}.skel.h
    DEPENDS bpf/${name}.bpf.c ${headers} ${arg_DEPENDS})
endfunction()

# ripple_system_test(NAME [CORES N | TIMED] [DEPS ...])
# Builds the folder's *.cc into the end-to-end test NAME_system_test. It finds the programs in BIN_DIR.
function(ripple_system_test name)
  cmake_parse_arguments(arg "TIMED" "CORES" "DEPS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  set(target ${name}_system_test)
  add_executable(${target} ${sources})
  add_dependencies(${target} ripplemap ripplemesh)
  target_link_libraries(${target} base ${arg_DEPS} test_main)
  target_compile_definitions(${target} PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}" BIN_DIR="${PROJECT_BINARY_DIR}/bin")
  ripple_register_cases(${target} ${name}_system system)
endfunction()

# ripple_python_test(NAME [CORES N | TIMED]): registers the cases of the end-to-end test NAME_test.py.
# It finds the programs in the environment's BIN_DIR. Debian's own Python is the one that has its packages.
function(ripple_python_test name)
  cmake_parse_arguments(arg "TIMED" "CORES" "" ${ARGN})
  ripple_case_properties(properties system)
  set(file ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  file(CONFIGURE OUTPUT ${name}_cases.cmake @ONLY CONTENT [[
    execute_process(COMMAND /usr/bin/python3 -B @PROJECT_SOURCE_DIR@/cmake/unittest_cases.py @file@
                    OUTPUT_VARIABLE cases OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
    string(REPLACE "\n" ";" cases "${cases}")
    foreach(case IN LISTS cases)
      add_test(@name@_system.${case} /usr/bin/python3 -B @file@ --verbose ${case})
      set_tests_properties(@name@_system.${case} PROPERTIES @properties@ ENVIRONMENT BIN_DIR=@PROJECT_BINARY_DIR@/bin)
    endforeach()
  ]])
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}_cases.cmake)
endfunction()

# ripple_fuzzer(NAME [RUNS N] DEPS ...): builds fuzz/NAME.cc into the libFuzzer program NAME_fuzz, in a build with
# RIPPLEMAP_SANITIZE. Its test tries the seeds in fuzz/NAME/, and N changed ones. See fuzz.py.
function(ripple_fuzzer name)
  cmake_parse_arguments(arg "" "RUNS" "DEPS" ${ARGN})
  if(RIPPLEMAP_SANITIZE)
    add_executable(${name}_fuzz fuzz/${name}.cc)
    target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
    add_dependencies(sanitized_tests ${name}_fuzz)
    list(TRANSFORM arg_RUNS PREPEND --runs=)
    add_test(NAME ${name}_fuzz COMMAND python3 ${PROJECT_SOURCE_DIR}/cmake/fuzz.py $<TARGET_FILE:${name}_fuzz>
                                       ${CMAKE_CURRENT_SOURCE_DIR}/fuzz/${name} ${arg_RUNS})
    set_tests_properties(${name}_fuzz PROPERTIES LABELS fuzz)
  else()
    add_library(${name}_fuzz OBJECT fuzz/${name}.cc)
  endif()
  target_compile_definitions(${name}_fuzz PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_fuzz fuzz_entry ${arg_DEPS})
endfunction()
