// Finds the owners of the open connections that no packet has named, by the files that processes hold.
#include <algorithm>

#include "plumbing/base/port.h"
#include "roles/agent/kernel/wire_address.h"
#include "roles/agent/owners/owners.h"

namespace ripplemap {

// The kernel knows most pairs from their SYNs. This finds the others, and has it pass over their packets.
void Owners::TakeOutPairs(OpenConnections& open) {
  const auto is_to_no_service = [&](const Endpoints& ends) {
    return IsEphemeralPort(ends.server_port) && !translations_.IsPlanned({ends.server, ends.server_port});
  };
  const auto may_be_pair = [&](const OpenConnection& connection) {
    return connection.server_inode != 0 && is_to_no_service(connection.ends);
  };
  absl::flat_hash_map<uint32_t, std::set<const ProcessTree::Process*>> holders;  // by inode
  std::erase_if(open, [&](const auto& entry) {
    const OpenConnection& connection = entry.second;
    // A pair that has yet to be accepted, or is half closed, has no server's inode.
    if (is_to_no_service(connection.ends) && own_pairs_.Find(ToWire(connection.ends))) return true;
    if (!may_be_pair(connection)) return false;
    holders[connection.inode];
    holders[connection.server_inode];
    return false;
  });
  if (holders.empty()) return;
  ResolveAllIfOlderThan(kFresh);
  for (const auto& [id, entry] : entries_) {
    for (const uint32_t inode : ProcessTree::ConnectionsOf(entry.process)) {
      if (const auto found = holders.find(inode); found != holders.end())
        found->second.insert(entry.server.get());
    }
  }
  std::erase_if(open, [&](const auto& entry) {
    const OpenConnection& connection = entry.second;
    if (!may_be_pair(connection)) return false;
    const auto& clients = holders.at(connection.inode);
    if (clients.size() != 1 || clients != holders.at(connection.server_inode)) return false;
    const Endpoints& ends = connection.ends;
    own_pairs_.Set(ToWire(ends), true);
    own_pairs_.Set(ToWire(Endpoints{ends.server, ends.client, ends.server_port, ends.client_port}), true);
    return true;
  });
}

void Owners::Attribute(OpenConnections& open) {
  TakeOutPairs(open);
  absl::flat_hash_map<uint32_t, OpenConnection*> wanted;
  for (auto& [cookie, connection] : open) {
    if (connection.owner_id == 0 && connection.direction != Direction::kInbound) {
      wanted[connection.inode] = &connection;
    }
  }
  idle_calls_.clear();
  for (const auto& [id, entry] : entries_) {
    if (wanted.empty()) break;
    // Only the command line could complete its name, and a sweep has none.
    if (entry.sender.notice == kBySweep && entry.owner != nullptr && entry.owner->listeners.empty() &&
        entry.command.size() + 1 >= sizeof(ProcessFacts::command))
      continue;
    for (const uint32_t inode : ProcessTree::ConnectionsOf(entry.process)) {
      const auto found = wanted.find(inode);
      if (found == wanted.end()) continue;
      uint32_t& holder = found->second->owner_id;
      const Entry* other = holder == 0 ? nullptr : &entries_.at(holder);
      if (other != nullptr && other->owner != entry.owner && other->process != entry.process) {
        holder = 0;
        wanted.erase(found);
      } else if (other == nullptr || other->sender.notice == kBySweep) {
        holder = id;
      }
    }
  }
  std::set<uint32_t> unheld;
  for (const auto& [inode, connection] : wanted) {
    idle_calls_[connection->ends] = connection->owner_id;
    if (connection->owner_id == 0) unheld.insert(inode);
  }
  sweep_.WantHolders(std::move(unheld));
}

void Owners::Attribute(Event& event) {
  if (idle_calls_.empty() || event.side == kSideInbound || event.udp != 0) return;
  if (event.kind == kEventStart) idle_calls_.erase(FromWire(event.tuple));
  if (event.kind != kEventReply || event.detail != 0) return;
  if (const auto call = idle_calls_.find(FromWire(event.tuple)); call != idle_calls_.end())
    event.detail = call->second;
}

}  // namespace ripplemap
