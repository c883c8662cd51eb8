#pragma once

#include <cstddef>

namespace ripplemap {

// Whether item `index` is among `sample` that are spread evenly over `size`.
inline bool InSample(size_t index, size_t sample, size_t size) {
  return (index + 1) * sample / size != index * sample / size;
}

}  // namespace ripplemap
