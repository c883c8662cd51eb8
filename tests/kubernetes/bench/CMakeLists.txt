ripple_program(watch_bench DEPS kubernetes_testing)
target_compile_definitions(watch_bench PRIVATE SAMPLE_POD="${CMAKE_CURRENT_SOURCE_DIR}/pod.json")
