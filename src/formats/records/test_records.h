// For tests only: one host's records, and what they resolve to.
#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "formats/records/resolve.h"
#include "formats/records/testing/sample_catalog.h"

namespace ripplemap::test_records {

inline constexpr SpanId kSpan = 100;
inline constexpr Micros kStart = SpanStart(kSpan) + kSecond;
inline constexpr Coin kMark = {.odds = 2048, .hold_us = 1750, .marked = true};
inline constexpr ServiceId kWorker = 4;

inline Address At(const char* text) { return *Address::Parse(text); }

inline Endpoints Ends(const char* client, const char* server, uint16_t port) {
  return {At(client), At(server), 40000, port};
}

// The records are h0's, which also runs a worker.
inline HostSpan Resolve(const std::vector<Batch>& batches, const std::string& program = R"(unit: "mailer")") {
  pb::Catalog data = SampleCatalog().data();
  google::protobuf::TextFormat::MergeFromString(
      R"(services { name: "worker" hosts: "h0" program {)" + program + "}}", &data);
  return ResolveHostSpan(Catalog(data), 0, kSpan, batches);
}

// `cache` is in a container on h1.
inline HostSpan ResolveBesideAContainer(const Batch& batch) {
  pb::Catalog data = SampleCatalog().data();
  google::protobuf::TextFormat::MergeFromString(
      R"(services { name: "cache" hosts: "h1" listeners { address: "172.17.0.2" port: 6379 } })", &data);
  return ResolveHostSpan(Catalog(data), 0, kSpan, std::vector{batch});
}

inline HostSpan ResolveFlows(std::vector<FlowRecord> flows) { return Resolve({{.flows = std::move(flows)}}); }

inline Batch WithOwners(std::vector<OwnerRecord> owners, std::vector<ChannelRecord> channels = {}) {
  return {
      .header = {.sensor = Sensor::kOwners}, .owners = std::move(owners), .channels = std::move(channels)};
}

inline FlowRecord Inbound(Micros start, StartKind kind = StartKind::kConnection, Coin coin = {}) {
  return {Ends("10.0.0.3", "10.0.0.1", 8001), start, 5000, Direction::kInbound, kind, coin};
}

inline ChannelRecord Call(const char* server, uint16_t port, uint32_t owner, Offset at = 0) {
  return {.client = At("10.0.0.1"),
          .server = At(server),
          .server_port = port,
          .owner = owner,
          .request_count = 1,
          .requests = {{.at = at}}};
}

inline ChannelRecord Request(const char* server, uint16_t port, uint32_t owner) {
  ChannelRecord channel = Call(server, port, owner);
  channel.client = At("10.0.0.3");
  channel.inbound = true;
  return channel;
}

inline const Owner& OwnerOf(const HostSpan& span, size_t channel) {
  return span.owners.at(span.channels.at(channel).owner);
}

}  // namespace ripplemap::test_records
