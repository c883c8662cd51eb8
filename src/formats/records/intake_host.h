#pragma once

#include <string_view>

namespace ripplemap {

// A collector stores exported flows as they arrive, before it knows whose they are. Those batches go under
// this name, which no host can have. They are copied, counted and expired like any other, but they hold no
// records: the flows are in the field `notes`, which every release since 0.4.0 stores without reading it.
inline constexpr std::string_view kIntakeHost = "(exports)";

}  // namespace ripplemap
