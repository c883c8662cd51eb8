#pragma once

#include <string_view>

#include "engine/catalog/prefix.h"
#include "plumbing/base/error.h"

namespace ripplemap {

// Throws Error for a text such as "10.0.0.7/24", which means a host to some people and a subnet to others.
inline void RefuseAmbiguousPrefix(std::string_view text) {
  const std::optional<Prefix> prefix = Prefix::Parse(text);
  const std::string_view host = text.substr(0, text.find('/'));
  if (prefix && Address::Parse(host) != prefix->first)
    throw Error("{:?} is ambiguous: write {} for the host, or {} for its subnet", text, host,
                prefix->ToString());
}

}  // namespace ripplemap
