#pragma once

#include <endian.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace ripplemap::netflow {

// A big-endian number of up to 8 bytes.
inline uint64_t ReadNumber(const char* data, size_t length) {
  const auto load = [data]<typename T>(T value) {
    std::memcpy(&value, data, sizeof value);
    return value;
  };
  if (length == 0) return 0;
  if (length == sizeof(uint16_t)) return be16toh(load(uint16_t{}));
  if (length == sizeof(uint32_t)) return be32toh(load(uint32_t{}));
  if (length == sizeof(uint64_t)) return be64toh(load(uint64_t{}));
  uint64_t value = 0;
  for (size_t i = 0; i < length; ++i) value = value << 8 | static_cast<uint8_t>(data[i]);
  return value;
}

// Walks through bytes. A read past their end gives what is left, or 0, and sets `overrun`.
class Cursor {
 public:
  explicit Cursor(std::string_view bytes) : rest_(bytes) {}

  std::string_view Take(size_t length) {
    overrun_ |= length > rest_.size();
    const std::string_view taken = rest_.substr(0, length);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  template <typename T>
  T Read() {
    const std::string_view bytes = Take(sizeof(T));
    return overrun_ ? 0 : static_cast<T>(ReadNumber(bytes.data(), sizeof(T)));
  }

  std::string_view rest() const { return rest_; }
  bool overrun() const { return overrun_; }

 private:
  std::string_view rest_;
  bool overrun_ = false;
};

}  // namespace ripplemap::netflow
