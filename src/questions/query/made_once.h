#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <typeindex>

#include "plumbing/base/request_scope.h"

namespace ripplemap::query {

// At most one object of each type, made by whoever first needs it. Thread-safe.
class MadeOnce {
 public:
  // `make` may get objects of other types. It works for all requests, so none of them can end it.
  const void* Get(std::type_index type, const std::function<std::shared_ptr<const void>()>& make) {
    std::unique_lock finding(mutex_);
    Slot& slot = slots_[type];
    finding.unlock();
    const RequestScope::SharedWork shared;
    const std::scoped_lock making(slot.mutex);
    if (!slot.object) slot.object = make();
    return slot.object.get();
  }

 private:
  struct Slot {
    std::mutex mutex;
    std::shared_ptr<const void> object;
  };

  std::mutex mutex_;
  std::map<std::type_index, Slot> slots_;
};

}  // namespace ripplemap::query
