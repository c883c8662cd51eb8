#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <vector>

namespace ripplemap {

// A hash table whose copies share all that neither has changed. So a copy with a few changes costs the same
// however large the table is, and so does finding those changes. Threads may use different copies at once.
template <typename Key, typename Value>
class SharedTable {
 public:
  // Null if there is none.
  const Value* Find(const Key& key) const { return FindIn(parts_[PlaceOf(key)], key); }

  // Adds the key if it is new.
  Value& Edit(const Key& key) { return Own(Own(parts_[PlaceOf(key)])[key]); }
  void Erase(const Key& key) { Own(parts_[PlaceOf(key)]).erase(key); }

  // The keys that have been edited or erased in either, in no order.
  std::vector<Key> ChangedSince(const SharedTable& other) const {
    std::vector<Key> keys;
    for (size_t i = 0; i < kParts; ++i) {
      if (parts_[i] == other.parts_[i]) continue;
      static const Part kEmpty;
      for (const auto& [key, value] : parts_[i] ? *parts_[i] : kEmpty) {
        if (FindIn(other.parts_[i], key) != value.get()) keys.push_back(key);
      }
      for (const auto& [key, value] : other.parts_[i] ? *other.parts_[i] : kEmpty) {
        if (FindIn(parts_[i], key) == nullptr) keys.push_back(key);
      }
    }
    return keys;
  }

 private:
  static constexpr size_t kParts = 512;
  using Part = absl::flat_hash_map<Key, std::shared_ptr<Value>>;

  // Each part goes by the hash's low bits.
  static size_t PlaceOf(const Key& key) { return (absl::Hash<Key>()(key) >> 40) % kParts; }

  static const Value* FindIn(const std::shared_ptr<Part>& part, const Key& key) {
    if (!part) return nullptr;
    const auto found = part->find(key);
    return found == part->end() ? nullptr : found->second.get();
  }

  template <typename Item>
  static Item& Own(std::shared_ptr<Item>& item) {
    if (item.use_count() != 1) item = item ? std::make_shared<Item>(*item) : std::make_shared<Item>();
    // Another thread may have just let go of it, and use_count() orders nothing. A release does.
    std::shared_ptr<Item>(item).reset();
    return *item;
  }

  std::array<std::shared_ptr<Part>, kParts> parts_;
};

}  // namespace ripplemap
