// For tests only: the small estate in which the engine's unit tests take place.
#pragma once

#include <google/protobuf/text_format.h>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"

namespace ripplemap {

inline constexpr SpanId kFirstSpan = 360'000'000;

enum : HostId { kApp, kData, kEdge };
// The first two are neighbours on kApp, and the others run on kData.
enum : ServiceId { kFront, kSide, kStore, kNames };

inline pb::Catalog TestCatalog() {
  pb::Catalog catalog;
  google::protobuf::TextFormat::ParseFromString(R"(
      version: 1
      hosts { name: "app" site: "east" addresses: "10.0.0.1" }
      hosts { name: "data" site: "east" addresses: "10.0.0.2" }
      hosts { name: "edge" site: "west" addresses: "10.0.0.3" }
      services { name: "front" port: 8001 hosts: "app" }
      services { name: "side" port: 8002 hosts: "app" }
      services { name: "store" port: 8003 hosts: "data" }
      services { name: "names" port: 8004 hosts: "data" })",
                                                &catalog);
  return catalog;
}

}  // namespace ripplemap
