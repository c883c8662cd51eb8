// Builds IPFIX and NetFlow v9 messages, for tests and benchmarks.
#pragma once

#include <string>
#include <vector>

#include "formats/netflow/decode/flow.h"

namespace ripplemap::netflow {

// A big-endian number.
inline std::string Bytes(uint64_t value, size_t length) {
  std::string bytes(length, '\0');
  for (size_t i = length; i-- > 0; value >>= 8) bytes[i] = static_cast<char>(value);
  return bytes;
}

inline std::string Set(uint16_t id, const std::string& content) {
  return Bytes(id, 2) + Bytes(content.size() + 4, 2) + content;
}

struct FieldSpec {
  uint16_t element;
  uint16_t length;
  uint32_t enterprise = 29305;
};

// An element from 0x8000 up gets an enterprise number: by default, that of the reverse direction.
inline std::string TemplateSet(uint16_t id, const std::vector<FieldSpec>& fields,
                               uint16_t protocol = kIpfix) {
  std::string content = Bytes(id, 2) + Bytes(fields.size(), 2);
  for (const FieldSpec& field : fields) {
    content += Bytes(field.element, 2) + Bytes(field.length, 2);
    if (protocol == kIpfix && field.element >= 0x8000) content += Bytes(field.enterprise, 4);
  }
  return Set(protocol == kIpfix ? 2 : 0, content);
}

inline std::string BuildMessage(const Header& header, const std::string& sets) {
  const std::string start =
      header.protocol == kIpfix ? Bytes(sets.size() + 16, 2) : Bytes(0, 2) + Bytes(header.uptime_ms, 4);
  return Bytes(header.protocol, 2) + start + Bytes(header.export_time / kSecond, 4) +
         Bytes(header.sequence, 4) + Bytes(header.domain, 4) + sets;
}

}  // namespace ripplemap::netflow
