// For tests only: an estate whose catalog changes and whose mapper restarts.
#pragma once

#include "engine/mapper/test_estate.h"

namespace ripplemap {

inline std::string BytesOf(const std::string& text) {
  const Address address = Address::Parse(text).value_or(Address());
  return {address.bytes.begin(), address.bytes.end()};
}

inline pb::HostSummary::Flow RequestsTo(ServiceId service) {
  pb::HostSummary::Flow flow = CallsBy({}, service);
  flow.set_inbound(true);
  return flow;
}

inline pb::HostSummary::Flow VisitTo(ServiceId service) {
  pb::HostSummary::Flow flow = RequestsTo(service);
  flow.set_address(BytesOf("11.0.0.1"));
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

  pb::Catalog edited_ = TestCatalog();
};

}  // namespace ripplemap
