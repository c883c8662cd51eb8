#include "formats/records/owner_table.h"

#include <utility>

#include "formats/records/bits.h"

namespace ripplemap {
namespace {

void CheckListeners(size_t count) {
  if (count > kMaxOwnerListeners) throw Error("an owner may have at most {} listeners", kMaxOwnerListeners);
}

}  // namespace

std::string EncodeOwners(std::span<const OwnerRecord> owners) {
  BitWriter out;
  Address address;
  for (const OwnerRecord& owner : owners) {
    for (const std::string* name : {&owner.unit, &owner.container, &owner.command}) {
      if (name->size() > kMaxOwnerNameBytes) {
        throw Error("an owner's name may have at most {} bytes", kMaxOwnerNameBytes);
      }
      out.PutText(*name);
    }
    CheckListeners(owner.listeners.size());
    out.PutNumber(owner.listeners.size());
    for (const ListenerRecord& listener : owner.listeners) {
      const bool changed = std::exchange(address, listener.address) != listener.address;
      out.Put(changed, 1);
      if (changed) out.PutAddress(address);
      out.Put(listener.port, 16);
      out.Put(listener.udp, 1);
    }
  }
  return std::move(out).Finish();
}

std::vector<OwnerRecord> DecodeOwners(std::string_view bytes, size_t count) {
  BitReader in(bytes);
  Address address;
  std::vector<OwnerRecord> owners(count);
  for (OwnerRecord& owner : owners) {
    for (std::string* name : {&owner.unit, &owner.container, &owner.command}) *name = in.GetText();
    const uint64_t listeners = in.GetNumber();
    CheckListeners(listeners);
    owner.listeners.resize(listeners);
    for (ListenerRecord& listener : owner.listeners) {
      if (in.Get(1) != 0) address = in.GetAddress();
      listener = {.address = address, .port = static_cast<uint16_t>(in.Get(16)), .udp = in.Get(1) != 0};
    }
  }
  return owners;
}

}  // namespace ripplemap
