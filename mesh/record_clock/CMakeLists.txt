# Preloaded into agents and flow exporters. It is compiled from source, so that it loads no other library into them.
add_library(ripplemesh-clock MODULE preload.cc ../model/semantics.cc)
target_include_directories(ripplemesh-clock PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
set_target_properties(ripplemesh-clock PROPERTIES
  PREFIX "" CXX_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
