// For tests only: an estate whose catalog changes and whose mapper restarts.
#pragma once

#include "engine/mapper/seen/flow_key.h"
#include "engine/mapper/test_estate.h"
#include "engine/span/doubt.h"

namespace ripplemap {

inline std::string BytesOf(const std::string& text) {
  return BytesOf(Address::Parse(text).value_or(Address()));
}

inline pb::HostSummary::Flow Datagrams(pb::HostSummary::Flow flow, Doubt doubt = Doubt::kConfirmed) {
  flow.set_udp(true);
  flow.set_doubt(static_cast<uint32_t>(doubt));
  return flow;
}

inline pb::HostSummary::Flow At(const std::string& address, uint32_t port, pb::HostSummary::Flow flow) {
  flow.set_address(BytesOf(address));
  flow.set_port(port);
  return flow;
}

inline pb::HostSummary::Flow RequestsTo(ServiceId service) {
  pb::HostSummary::Flow flow = CallsBy({}, service);
  flow.set_inbound(true);
  return flow;
}

inline pb::HostSummary::Flow VisitTo(ServiceId service, const std::string& client = "11.0.0.1") {
  pb::HostSummary::Flow flow = RequestsTo(service);
  flow.set_client_address(BytesOf(client));
  return flow;
}

class Clients : public EstateTest {
 protected:
  // The flow is in one summary of kData's.
  void SeeOnce(const pb::HostSummary::Flow& flow) {
    flows_[kData] = {flow};
    Pass(kMinute);
    flows_[kData].clear();
  }
  void Apply() {
    edited_.set_version(edited_.version() + 1);
    mapper_->SetCatalog(catalog_ = std::make_shared<const Catalog>(edited_));
    Pass(kMinute);
  }
  void Restart() {
    const std::string saved = mapper_->Save();
    mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
    mapper_->Restore(std::vector<std::string_view>{saved});
  }
  void AddService(const std::string& name, uint32_t port) {
    pb::Catalog::Service& service = *edited_.add_services();
    service.set_name(name);
    service.set_port(port);
    service.add_hosts("data");
  }
  std::vector<std::string> Seen() const {
    std::vector<std::string> lines;
    for (const pb::Unexplained& entry : map_.unexplained())
      lines.push_back(entry.host() + entry.client_address() + " > " + entry.to() + entry.server_address());
    return lines;
  }
  std::vector<std::string> Doubts() const {
    std::vector<std::string> lines;
    for (const pb::Unexplained& entry : map_.unexplained())
      lines.push_back(entry.host() + entry.client_address() + " " + pb::Doubt_Name(entry.doubt()));
    return lines;
  }

  pb::Catalog edited_ = TestCatalog();
};

}  // namespace ripplemap
