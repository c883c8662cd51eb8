// A process that has never answered may still work on an instance's requests, which reach it through pipes or
// shared memory. So it calls for the instance whose command it has, or whose unit or container it shares, if
// the catalog names the instance so. The requests' sockets are then those of another process, the front.
#pragma once

#include "roles/agent/kernel/bpf/kernel_types.h"
#include "roles/agent/kernel/bpf/maps.h"

// The process that last answered for a named instance.
struct Front {
  uint64_t task;
  uint64_t process;
};

// From the plan. A name that two instances have gives UINT32_MAX, which no rule has.
DEFINE_HASH(named_commands, kMaxInstances, struct ProcessName, uint32_t);
// By the ID of a front's cgroup.
DEFINE_MAP(named_groups, BPF_MAP_TYPE_LRU_HASH, 0, kMaxInstances, uint64_t, uint32_t);
DEFINE_MAP(fronts, BPF_MAP_TYPE_LRU_HASH, 0, kMaxInstances, uint32_t, struct Front);

RIPPLE_INLINE uint32_t NamingOf(uint32_t instance) {
  const struct Terms* its_terms = bpf_map_lookup_elem(&terms, COPY(instance));
  return its_terms ? its_terms->named_by : kNotNamed;
}

RIPPLE_INLINE uint64_t GroupOfTask(uint64_t address) {
  const struct task_struct* task = (const struct task_struct*)address;
  return BPF_CORE_READ(task, cgroups, dfl_cgrp, kn, id);
}

// For a flow whose process answers on it.
__noinline int NoteFront(const struct Flow* flow) {
  const uint32_t naming = flow ? NamingOf(flow->instance) : kNotNamed;
  if (!flow || naming == kNotNamed) return 0;
  const uint32_t instance = flow->instance;
  const struct Front* known = bpf_map_lookup_elem(&fronts, &instance);
  const struct Front front = {flow->task, flow->process};
  if (!known || known->process != front.process) bpf_map_update_elem(&fronts, &instance, &front, BPF_ANY);
  if (naming != kNamedByGroup) return 0;
  const uint64_t group = GroupOfTask(flow->task);
  const uint32_t* noted = bpf_map_lookup_elem(&named_groups, &group);
  if (!noted || *noted != instance) bpf_map_update_elem(&named_groups, &group, &instance, BPF_ANY);
  return 0;
}

// Gives the instance, or 0. One that has never answered has no front, and its processes are jobs.
__noinline uint32_t InstanceThatNames(uint64_t address) {
  const struct task_struct* task = (const struct task_struct*)address;
  struct ProcessName name = {0};
  BPF_CORE_READ_STR_INTO(&name.text, task, comm);
  const uint32_t* instance = bpf_map_lookup_elem(&named_commands, &name);
  if (instance && (*instance == UINT32_MAX || bpf_map_lookup_elem(&fronts, COPY(*instance))))
    return *instance;
  instance = bpf_map_lookup_elem(&named_groups, COPY(GroupOfTask(address)));
  return instance && NamingOf(*instance) == kNamedByGroup ? *instance : 0;
}
