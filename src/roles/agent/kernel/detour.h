#pragma once

#include <functional>

namespace ripplemap {

// Runs `work` on this thread, and sends real-time threads to other CPUs whenever it is stuck in the kernel.
//
// A kernel that isn't preemptible keeps the CPU while it allocates a BPF map or the verifier's tables: for
// 80 ms, where a virtual machine must first get the memory. The scheduler moves ordinary threads to a free
// CPU meanwhile, but leaves a real-time one waiting, since it expects it to run at once. So the stuck thread
// outranks them all for just as long as it is stuck, which takes no time from anybody.
//
// With one CPU, or without the right to real-time priority, it only runs `work`.
void RunWithDetour(const std::function<void()>& work);

}  // namespace ripplemap
