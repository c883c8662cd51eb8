// For tests only.
#pragma once

#include "engine/catalog/catalog.h"

namespace ripplemap {

// Hosts h0 at 10.0.0.1 to h8 at 10.0.0.9, each with services s0 on port 8000 to s3 on 8003. It covers all the
// flows of SampleBatch, which are h0's.
inline Catalog SampleCatalog() {
  pb::Catalog data;
  for (int host = 0; host < 9; ++host) {
    data.add_hosts()->set_name("h" + std::to_string(host));
    data.mutable_hosts(host)->add_addresses("10.0.0." + std::to_string(host + 1));
  }
  for (int id = 0; id < 4; ++id) {
    pb::Catalog::Service& service = *data.add_services();
    service.set_name("s" + std::to_string(id));
    service.set_port(8000 + id);
    for (const pb::Catalog::Host& host : data.hosts()) service.add_hosts(host.name());
  }
  return Catalog(data);
}

}  // namespace ripplemap
