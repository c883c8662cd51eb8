cmake_minimum_required(VERSION 3.25)
project(ripplemap VERSION 0.6.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
# Ninja runs many links at once, so the linker's own threads would only spin.
add_link_options(-fuse-ld=mold -Wl,--thread-count=2)

option(RIPPLEMAP_SANITIZE "Build with ASan, UBSan and libFuzzer (needs clang)" OFF)
if(RIPPLEMAP_SANITIZE)
  string(REPLACE -O2 -O1 CMAKE_CXX_FLAGS_RELEASE ${CMAKE_CXX_FLAGS_RELEASE})
  add_compile_options(-fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=all)
  add_compile_options(-fno-sanitize=function)  # clang 14 cannot combine it with coroutines
  add_link_options(-fsanitize=address,undefined)
endif()
option(RIPPLEMAP_SANITIZE_THREADS "Build with ThreadSanitizer (needs clang)" OFF)
if(RIPPLEMAP_SANITIZE_THREADS)
  string(REPLACE -O2 -O1 CMAKE_CXX_FLAGS_RELEASE ${CMAKE_CXX_FLAGS_RELEASE})
  add_compile_options(-fsanitize=thread)
  add_link_options(-fsanitize=thread)
endif()

include(cmake/targets.cmake)
enable_testing()

# Every folder under src/, mesh/ and tests/ that has a CMakeLists.txt is one library, program or system test.
add_subdirectory(proto)
file(GLOB_RECURSE components CONFIGURE_DEPENDS src/*/CMakeLists.txt mesh/*/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(component IN LISTS components)
  cmake_path(GET component PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
