#include "engine/mapper/seen/flow_key.h"

namespace ripplemap {

Address AddressIn(const std::string& bytes) {
  Address address;
  std::copy_n(bytes.begin(), std::min(bytes.size(), address.bytes.size()), address.bytes.begin());
  return address;
}

std::string BytesOf(const Address& address) {
  return address == Address() ? "" : std::string(address.bytes.begin(), address.bytes.end());
}

FlowKey KeyIn(const pb::HostSummary::Flow& flow) {
  return {.side = !flow.inbound()                 ? Side::kCalls
                  : flow.client_address().empty() ? Side::kRequests
                                                  : Side::kClient,
          .service = flow.service(),
          .owner_services = {flow.owner().services().begin(), flow.owner().services().end()},
          .owner_name = flow.owner().name(),
          .socket = {AddressIn(flow.address()), static_cast<uint16_t>(flow.port()), flow.udp()},
          .path = flow.path(),
          .client = {AddressIn(flow.client_address())}};
}

void StoreKey(const FlowKey& key, pb::HostSummary::Flow& flow) {
  flow.set_inbound(key.side != Side::kCalls);
  flow.set_service(key.service);
  if (!key.owner_unknown()) {
    flow.mutable_owner()->mutable_services()->Assign(key.owner_services.begin(), key.owner_services.end());
    if (!key.owner_name.empty()) flow.mutable_owner()->set_name(key.owner_name);
  }
  if (key.socket.address != Address()) flow.set_address(BytesOf(key.socket.address));
  flow.set_port(key.socket.port);
  flow.set_udp(key.socket.udp);
  if (!key.path.empty()) flow.set_path(key.path);
  if (key.side == Side::kClient) flow.set_client_address(key.client.first.bytes.data(), sizeof(Address));
}

bool Concerns(const pb::HostSummary::Flow& flow, HostId host, Shard shard) {
  if (flow.service() != kNoService && shard.Has(flow.service())) return true;
  if (flow.inbound() && flow.service() == kNoService) return shard.Has(host);
  // Any shard may have a sender that waits to hear that its datagrams arrive.
  if (flow.inbound()) return flow.udp() && !flow.clients().empty();
  if (flow.has_peer() && shard.Has(flow.peer())) return true;
  const pb::HostSummary::Owner& owner = flow.owner();
  if (std::ranges::any_of(owner.services(), [&](ServiceId id) { return shard.Has(id); })) return true;
  const bool unknown = owner.services().empty() && owner.name().empty();
  return unknown || (owner.services_size() != 1 && shard.Has(host));
}

}  // namespace ripplemap
