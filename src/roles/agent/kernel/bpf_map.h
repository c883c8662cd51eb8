#pragma once

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "plumbing/base/descriptor.h"

namespace ripplemap {

// A typed view of a BPF map, whose descriptor it doesn't own.
template <typename Key, typename Value>
class BpfMap {
 public:
  BpfMap(int fd, std::string_view name) : fd_(fd), name_(name) {}
  BpfMap(const bpf_object* programs, const char* name)
      : BpfMap(bpf_object__find_map_fd_by_name(programs, name), name) {}

  std::optional<Value> Find(const Key& key) const {
    Value value{};
    if (bpf_map_lookup_elem(fd_, &key, &value) < 0) return std::nullopt;
    return value;
  }
  // Throws Error if the map is full.
  void Set(const Key& key, const Value& value) const {
    CheckSystem(bpf_map_update_elem(fd_, &key, &value, BPF_ANY), name_);
  }
  void Erase(const Key& key) const { bpf_map_delete_elem(fd_, &key); }

  // Makes the map hold these entries and no others. Those that stay are never missing meanwhile.
  template <typename Entries>
  void Replace(const Entries& entries) const {
    for (const Key& key : Keys(SIZE_MAX)) {
      if (!entries.contains(key)) Erase(key);
    }
    for (const auto& [key, value] : entries) Set(key, value);
  }

  // May repeat keys if the programs delete entries meanwhile, so it stops at `limit`.
  std::vector<Key> Keys(size_t limit) const {
    std::vector<Key> keys;
    Key next{};
    while (keys.size() < limit &&
           bpf_map_get_next_key(fd_, keys.empty() ? nullptr : &keys.back(), &next) == 0) {
      keys.push_back(next);
    }
    return keys;
  }

 private:
  int fd_;
  std::string_view name_;
};

}  // namespace ripplemap
