pkg_check_modules(bpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)
pkg_check_modules(netlink REQUIRED IMPORTED_TARGET GLOBAL libnl-3.0)

file(GLOB bpf_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/engine/budget/*.h)
# x86 never reorders stores, so an event needs no atomic instruction to be published.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(bpf_definitions -DSTORES_KEEP_ORDER)
endif()
ripple_bpf_skeleton(agent AgentSkeleton FLAGS ${bpf_definitions} DEPENDS ${bpf_headers})

ripple_library(agent_kernel DEPS base budget records plan_proto absl::flat_hash_set absl::random_random PkgConfig::bpf PkgConfig::netlink)
target_sources(agent_kernel PRIVATE agent.skel.h)
target_include_directories(agent_kernel SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
