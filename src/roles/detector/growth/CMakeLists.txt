# As in engine/mapper/growth, the test has its own copy of the code, which counts its basic blocks.
if(NOT RIPPLEMAP_SANITIZE)
  add_library(counted_analysis STATIC $<TARGET_PROPERTY:records,SOURCES> $<TARGET_PROPERTY:sums,SOURCES>
    $<TARGET_PROPERTY:engine_analyzer,SOURCES> $<TARGET_PROPERTY:engine_health,SOURCES>
    $<TARGET_PROPERTY:engine_recording,SOURCES> $<TARGET_PROPERTY:engine_core,SOURCES>)
  target_compile_options(counted_analysis PRIVATE -O1 -g0 -fsanitize-coverage=trace-pc)
  target_link_libraries(counted_analysis engine_analyzer sums)
  ripple_library(analysis_growth DEPS counted_analysis)
endif()
