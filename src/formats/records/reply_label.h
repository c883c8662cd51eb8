#pragma once

#include <string>

#include "formats/records/bits.h"

namespace ripplemap {

// One client's table of `count` reply trials, as it stands in a batch's head.
inline std::string WithReplyLabel(const Address& client, size_t count, const std::string& table) {
  BitWriter label;
  label.PutAddress(client);
  label.PutNumber(count);
  label.PutNumber(table.size());
  return std::move(label).Finish() + table;
}

}  // namespace ripplemap
