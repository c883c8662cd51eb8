// The work on one host's span, in detectors and collectors, must not grow faster than its rows. Work is
// counted in basic blocks, so the result doesn't depend on the machine or its load.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>

#include "engine/analyzer/host_analyzer.h"
#include "formats/records/codec.h"
#include "formats/records/resolve.h"
#include "formats/sums/host_sum.h"

namespace {
uint64_t blocks = 0;
}

extern "C" void __sanitizer_cov_trace_pc() { ++blocks; }  // NOLINT: the compiler chooses the name

namespace ripplemap {
namespace {

constexpr uint16_t kPort = 8000;
constexpr uint32_t kService = 1;  // its owner
constexpr SpanId kFirstSpan = 1200;

Address OfHost(uint32_t id) { return Address::FromV4(0x0a000001 + id); }
Address Outside(uint32_t i) { return Address::FromV4(0xac100001 + i); }
Address Loopback(uint32_t i) { return Address::FromV4(0x7f000001 + i); }

// Service i runs on host i. The records are host 0's.
Catalog Estate(uint32_t size) {
  pb::Catalog catalog;
  for (uint32_t id = 0; id < size; ++id) {
    pb::Catalog::Host& host = *catalog.add_hosts();
    host.set_name(fmt::format("host-{}", id));
    host.add_addresses(OfHost(id).ToString());
    pb::Catalog::Service& service = *catalog.add_services();
    service.set_name(fmt::format("service-{}", id));
    service.set_port(kPort);
    service.add_hosts(host.name());
  }
  return Catalog(catalog);
}

void AddCall(ChannelRecord call, Batch& batch) {
  const auto at = static_cast<Offset>(batch.channels.size() * kMillisecond);
  call.request_count = 1;
  call.requests = {{.at = at}};
  call.replies = {{.at = at + 100}};
  batch.census.push_back({.client = call.client,
                          .server = call.server,
                          .server_port = call.server_port,
                          .direction = call.inbound ? Direction::kInbound : Direction::kOutbound,
                          .udp = call.udp,
                          .count = 1});
  batch.channels.push_back(std::move(call));
}

void AddRequest(const Address& client, const Destination& to, Batch& batch, uint32_t owner = kService) {
  AddCall({client, to.address, to.port, /*inbound=*/true, to.udp, owner}, batch);
}

void AddCallTo(const Destination& to, Batch& batch, uint32_t owner = kService) {
  AddCall({OfHost(0), to.address, to.port, /*inbound=*/false, to.udp, owner}, batch);
}

uint32_t AddOwner(OwnerRecord owner, Batch& batch) {
  batch.owners.push_back(std::move(owner));
  return batch.owners.size();
}

using AddRow = std::function<void(uint16_t, Batch&)>;

std::map<std::string, AddRow> Shapes() {
  return {
      {"clients outside",
       [](uint16_t i, Batch& batch) {
         AddRequest(Outside(i), {OfHost(0), kPort}, batch);
       }},
      {"listed clients",
       [](uint16_t i, Batch& batch) {
         AddRequest(OfHost(i), {OfHost(0), kPort}, batch);
       }},
      {"scanned ports",
       [](uint16_t i, Batch& batch) {
         AddRequest(Outside(0), {OfHost(0), i, true}, batch);
       }},
      {"servers outside",
       [](uint16_t i, Batch& batch) {
         AddCallTo({Outside(i), kPort}, batch);
       }},
      {"local addresses",
       [](uint16_t i, Batch& batch) {
         AddCallTo({Loopback(i), kPort}, batch);
         AddRequest(OfHost(0), {Loopback(i), kPort}, batch);
       }},
      {"programs",
       [](uint16_t i, Batch& batch) {
         AddCallTo({OfHost(1), kPort}, batch, AddOwner({.command = fmt::format("job-{}", i)}, batch));
       }},
      {"listeners",
       [](uint16_t i, Batch& batch) {
         batch.owners[0].listeners.push_back({.port = i});
         AddRequest(Loopback(0), {Loopback(0), i}, batch);
       }},
      {"proxied ports",
       [](uint16_t i, Batch& batch) {
         if (i == 1) AddOwner({.container = "box"}, batch);
         batch.owners[1].listeners.push_back({Outside(0), i});
         AddCallTo({Outside(0), i}, batch,
                   AddOwner({.command = "docker-proxy", .listeners = {{.port = i}}}, batch));
       }},
  };
}

// The blocks that each step takes, for each row.
std::map<std::string, double> Work(const Catalog& catalog, const AddRow& add_row, uint16_t rows) {
  Batch batch{.header = {.piece = {kFirstSpan, "host-0"}, .seal = Seal(), .sensor = Sensor::kOwners},
              .owners = {{.command = "service", .listeners = {{.port = kPort}}}}};
  AddRequest(OfHost(1), {OfHost(0), kPort}, batch);
  AddCallTo({Outside(0), kPort}, batch);
  for (uint16_t i = 1; i <= rows; ++i) add_row(i, batch);

  std::map<std::string, double> work;
  const auto count = [&](const char* name, const auto& step) {
    const uint64_t before = blocks;
    step();
    work[name] += static_cast<double>(blocks - before) / rows;
  };
  HostAnalyzer analyzer;
  HostSum sum;
  for (SpanId& span = batch.header.piece.span; span < kFirstSpan + 3; ++span) {
    const std::string bytes = EncodeBatch(batch);
    Batch decoded;
    HostSpan records;
    count("decode", [&] { decoded = DecodeForAnalysis(bytes); });
    count("resolve", [&] { records = ResolveHostSpan(catalog, 0, span, {&decoded, 1}); });
    count("sight", [&] { HostAnalyzer().Sight(records); });
    count("analyse", [&] { analyzer.Analyze(catalog, {}, std::move(records)); });
    count("sum", [&] { sum.Add(DecodeOutline(bytes)); });
  }
  count("store a sum", [&] { HostSum().AddEncoded(sum.Encode(0), 0); });
  return work;
}

// Trees get deeper, which the margin allows for.
TEST(Growth, EightTimesASpansRowsTakeTheSameWorkForEachRow) {
  const Catalog catalog = Estate(2000);
  for (const auto& [shape, add_row] : Shapes()) {
    const std::map<std::string, double> few = Work(catalog, add_row, 200);
    for (const auto& [step, many] : Work(catalog, add_row, 1600)) {
      EXPECT_GT(many, 0) << "the blocks are not counted";
      EXPECT_LE(many, 1.6 * few.at(step)) << shape << ": " << step;
    }
  }
}

TEST(Growth, AServicesWorkGrowsNoFasterThanItsCallees) {
  const Catalog catalog = Estate(300);
  const auto add_row = [](uint16_t i, Batch& batch) { AddCallTo({OfHost(i), kPort}, batch); };
  const double few = Work(catalog, add_row, 25).at("analyse");
  const double many = Work(catalog, add_row, 200).at("analyse");
  EXPECT_LE(many, 1.6 * few);
}

}  // namespace
}  // namespace ripplemap
