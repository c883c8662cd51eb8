#include "mesh/bench/cores.h"

#include "plumbing/base/descriptor.h"
#include "plumbing/base/error.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

void MoveTo(const cpu_set_t& cores) {
  CheckSystem(sched_setaffinity(0, sizeof cores, &cores), "choosing cores");
}

}  // namespace

Cores::Cores(int count) {
  CheckSystem(sched_getaffinity(0, sizeof own_, &own_), "listing cores");
  if (count >= CPU_COUNT(&own_)) {
    throw Error("--cores {} leaves the benchmark none of the {} that it may use", count, CPU_COUNT(&own_));
  }
  for (int core = CPU_SETSIZE - 1; CPU_COUNT(&cluster_) < count; --core) {
    if (!CPU_ISSET(core, &own_)) continue;
    CPU_SET(core, &cluster_);
    CPU_CLR(core, &own_);
  }
  if (count == 0) cluster_ = own_;
  MoveTo(own_);
}

void Cores::ForCluster(const std::function<void()>& start) const {
  MoveTo(cluster_);
  start();
  MoveTo(own_);
}

}  // namespace ripplemesh::bench
