ripple_program(agent_bench DEPS agent agent_rig)
add_dependencies(agent_bench ripplemap)
target_compile_definitions(agent_bench PRIVATE BENCH_DIR="${CMAKE_CURRENT_SOURCE_DIR}")
