#pragma once

#include <algorithm>
#include <array>
#include <span>

namespace ripplemap {

// The last few values that were added, in no order.
template <typename Value, size_t kMost>
class Latest {
 public:
  void Add(const Value& value) { values_[count_++ % kMost] = value; }
  size_t size() const { return std::min(count_, kMost); }
  std::span<const Value> values() const { return std::span(values_).first(size()); }

  // `share` is under 1.
  Value Quantile(float share) const {
    std::array<Value, kMost> copy = values_;
    const auto place = copy.begin() + static_cast<size_t>(share * static_cast<float>(size()));
    std::nth_element(copy.begin(), place, copy.begin() + size());
    return *place;
  }

 private:
  std::array<Value, kMost> values_{};
  size_t count_ = 0;
};

}  // namespace ripplemap
