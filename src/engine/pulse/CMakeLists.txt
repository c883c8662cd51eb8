pkg_check_modules(kissfft REQUIRED IMPORTED_TARGET GLOBAL kissfft-float)
ripple_library(engine_pulse DEPS engine_stats budget pulse_proto absl::flat_hash_map PkgConfig::kissfft TBB::tbb)
# No agent has the coin yet, so this is all that keeps it fit for BPF.
find_program(BPF_COMPILER clang REQUIRED)
add_test(NAME engine_pulse.PulseCoin.CompilesForBpf
         COMMAND ${BPF_COMPILER} -O2 -Wall -Werror -target bpf -ffreestanding
                 -I${PROJECT_SOURCE_DIR}/src -c ${CMAKE_CURRENT_SOURCE_DIR}/coin_bpf.c -o /dev/null)
set_tests_properties(engine_pulse.PulseCoin.CompilesForBpf PROPERTIES LABELS unit)
