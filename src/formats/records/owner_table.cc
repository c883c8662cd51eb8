#include "formats/records/owner_table.h"

#include <algorithm>
#include <utility>

#include "formats/records/bits.h"

namespace ripplemap {
namespace {

// Marks the second part of the table, which starts at a whole byte. Batches up to 0.3.1 end without it, and
// so does one that has nothing to put there.
constexpr uint64_t kSecondPartVersion = 1;
// The same, with each owner's pod. It is used only if one has a pod.
constexpr uint64_t kVersionWithPods = 2;

size_t CheckedCount(uint64_t count) {
  if (count > kMaxOwnerListeners) throw Error("an owner may have at most {} listeners", kMaxOwnerListeners);
  return count;
}

void PutName(const std::string& name, BitWriter& out) {
  if (name.size() > kMaxOwnerNameBytes)
    throw Error("an owner's name may have at most {} bytes", kMaxOwnerNameBytes);
  out.PutText(name);
}

// `address` is that of the last socket before these.
void PutSockets(const std::vector<ListenerRecord>& sockets, Address& address, BitWriter& out) {
  out.PutNumber(CheckedCount(sockets.size()));
  for (const ListenerRecord& socket : sockets) {
    const bool changed = std::exchange(address, socket.address) != socket.address;
    out.Put(changed, 1);
    if (changed) out.PutAddress(address);
    out.Put(socket.port, 16);
    out.Put(socket.udp, 1);
  }
}

std::vector<ListenerRecord> GetSockets(Address& address, BitReader& in) {
  std::vector<ListenerRecord> sockets(CheckedCount(in.GetNumber()));
  for (ListenerRecord& socket : sockets) {
    if (in.Get(1) != 0) address = in.GetAddress();
    socket = {.address = address, .port = static_cast<uint16_t>(in.Get(16)), .udp = in.Get(1) != 0};
  }
  return sockets;
}

bool HasLists(const OwnerRecord& owner) {
  return !owner.learned.empty() || !owner.taken.empty() || !owner.unix_ends.empty();
}

std::string EncodeSecondPart(std::span<const OwnerRecord> owners) {
  const auto needs = [](const OwnerRecord& owner) {
    return HasLists(owner) || owner.sees_unix || owner.has_unwatched_guests;
  };
  const bool pods = std::ranges::any_of(owners, [](const OwnerRecord& owner) { return !owner.pod.empty(); });
  if (!pods && std::ranges::none_of(owners, needs)) return "";
  BitWriter out;
  Address address;
  out.Put(pods ? kVersionWithPods : kSecondPartVersion, 8);
  for (const OwnerRecord& owner : owners) {
    if (pods) PutName(owner.pod, out);
    for (const bool flag : {owner.sees_unix, owner.has_unwatched_guests, HasLists(owner)}) out.Put(flag, 1);
    if (!HasLists(owner)) continue;
    PutSockets(owner.learned, address, out);
    PutSockets(owner.taken, address, out);
    out.PutNumber(CheckedCount(owner.unix_ends.size()));
    for (const UnixEnd& end : owner.unix_ends) {
      out.PutNumber(end.socket);
      out.Put(end.serves, 1);
      out.PutNumber(end.messages);
      PutName(end.path, out);
    }
  }
  return std::move(out).Finish();
}

void DecodeSecondPart(std::string_view bytes, std::vector<OwnerRecord>& owners) {
  BitReader in(bytes);
  Address address;
  const uint64_t version = in.Get(8);
  if (version != kSecondPartVersion && version != kVersionWithPods)
    throw Error("a batch's owners are in a newer format");
  for (OwnerRecord& owner : owners) {
    if (version == kVersionWithPods) owner.pod = in.GetText();
    owner.sees_unix = in.Get(1) != 0;
    owner.has_unwatched_guests = in.Get(1) != 0;
    if (in.Get(1) == 0) continue;
    owner.learned = GetSockets(address, in);
    owner.taken = GetSockets(address, in);
    owner.unix_ends.resize(CheckedCount(in.GetNumber()));
    for (UnixEnd& end : owner.unix_ends) {
      end = {.socket = static_cast<uint32_t>(in.GetNumber()),
             .serves = in.Get(1) != 0,
             .messages = static_cast<uint32_t>(in.GetNumber()),
             .path = in.GetText()};
    }
  }
}

}  // namespace

std::string EncodeOwners(std::span<const OwnerRecord> owners) {
  BitWriter out;
  Address address;
  for (const OwnerRecord& owner : owners) {
    for (const std::string* name : {&owner.unit, &owner.container, &owner.command}) PutName(*name, out);
    PutSockets(owner.listeners, address, out);
  }
  return std::move(out).Finish() + EncodeSecondPart(owners);
}

std::vector<OwnerRecord> DecodeOwners(std::string_view bytes, size_t count) {
  BitReader in(bytes);
  Address address;
  std::vector<OwnerRecord> owners(count);
  for (OwnerRecord& owner : owners) {
    for (std::string* name : {&owner.unit, &owner.container, &owner.command}) *name = in.GetText();
    owner.listeners = GetSockets(address, in);
  }
  if (!in.Rest().empty()) DecodeSecondPart(in.Rest(), owners);
  return owners;
}

}  // namespace ripplemap
