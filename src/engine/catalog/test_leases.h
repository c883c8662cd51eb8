// Sources' entries for tests.
#pragma once

#include <google/protobuf/text_format.h>

#include "plumbing/base/error.h"
#include "proto/catalog.pb.h"

namespace ripplemap {

template <typename Message>
Message FromText(const std::string& text) {
  Message message;
  if (!google::protobuf::TextFormat::ParseFromString(text, &message)) throw Error("not a message: {}", text);
  return message;
}

// web has two pods on n1. At 1,000 s, the address 10.244.2.5 on n2 goes from orders to billing. The job's pod
// on n1 has ended. The source vouches for the first 2,000 s.
inline pb::Catalog PodCatalog() {
  return FromText<pb::Catalog>(R"(
    version: 1
    hosts { name: "n1" addresses: "10.0.0.1" source: "k" }
    hosts { name: "n2" addresses: "10.0.0.2" source: "k" }
    hosts { name: "plain" addresses: "10.0.0.3" }
    services { name: "web" source: "k" leased: true }
    services { name: "orders" source: "k" leased: true }
    services { name: "billing" source: "k" leased: true }
    services { name: "job" source: "k" leased: true }
    leases {
      whole: true
      sources { name: "k" vouched_until_us: 2000000000 }
      hosts { name: "n1" source: "k" pod_ranges: "10.244.1.0/24" gateways: "10.244.1.1" }
      hosts { name: "n2" source: "k" pod_ranges: "10.244.2.0/24" }
      workloads { name: "web" source: "k" kubernetes {} }
      workloads { name: "orders" source: "k" kubernetes {} }
      workloads { name: "job" source: "k" kubernetes {} }
      workloads {
        name: "billing" source: "k" kubernetes {}
        shared { address: "10.96.0.7" port: 80 target_port: 8080 }
        shared { port: 30080 target_port: 8080 }
      }
      instances { id: "w1" pod_uid: "w1" source: "k" workload: "web" host: "n1" addresses: "10.244.1.5" }
      instances { id: "w2" pod_uid: "w2" source: "k" workload: "web" host: "n1" addresses: "10.244.1.6" }
      instances { id: "j" pod_uid: "j" source: "k" workload: "job" host: "n1" end_us: 502000000 }
      instances {
        id: "o" pod_uid: "o" source: "k" workload: "orders" host: "n2" addresses: "10.244.2.5"
        end_us: 1001000000
      }
      instances {
        id: "b" pod_uid: "b" source: "k" workload: "billing" host: "n2" addresses: "10.244.2.5"
        start_us: 1002000000
      }
    }
  )");
}

}  // namespace ripplemap
