ripple_bpf_skeleton(threads ThreadSkeleton DEPENDS ../kernel/bpf/kernel_types.h ../kernel/bpf/unix_listeners.h)
ripple_library(agent_threads DEPS agent_kernel absl::btree absl::flat_hash_map absl::inlined_vector)
target_sources(agent_threads PRIVATE threads.skel.h)
target_include_directories(agent_threads SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
