pkg_check_modules(bpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)
pkg_check_modules(netlink REQUIRED IMPORTED_TARGET GLOBAL libnl-3.0)
find_program(BPF_COMPILER clang REQUIRED)
find_program(BPFTOOL bpftool PATHS /usr/sbin REQUIRED)

file(GLOB bpf_headers CONFIGURE_DEPENDS bpf/*.h ${PROJECT_SOURCE_DIR}/src/engine/budget/*.h
     ${PROJECT_SOURCE_DIR}/src/engine/pulse/coin.h ${PROJECT_SOURCE_DIR}/src/engine/pulse/pulser.h)
# x86 never reorders stores, so an event needs no atomic instruction to be published.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(bpf_definitions -DSTORES_KEEP_ORDER)
endif()
add_custom_command(
  OUTPUT agent.skel.h
  COMMAND ${BPF_COMPILER} -O2 -g -Wall -Werror -target bpf -mcpu=v3 -ffreestanding ${bpf_definitions}
          -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -I${PROJECT_SOURCE_DIR}/src
          -c ${CMAKE_CURRENT_SOURCE_DIR}/bpf/agent.bpf.c -o agent.debug.o
  COMMAND ${BPFTOOL} gen object agent.bpf.o agent.debug.o
  COMMAND ${BPFTOOL} gen skeleton agent.bpf.o name AgentSkeleton > agent.skel.h
  DEPENDS bpf/agent.bpf.c ${bpf_headers})

ripple_library(agent_kernel DEPS base budget engine_pulse records plan_proto absl::flat_hash_set absl::random_random PkgConfig::bpf PkgConfig::netlink)
target_sources(agent_kernel PRIVATE agent.skel.h)
target_include_directories(agent_kernel SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
