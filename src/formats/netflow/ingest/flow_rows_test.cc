#include "formats/netflow/ingest/flow_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "plumbing/base/error.h"

namespace ripplemap::netflow {
namespace {

auto StoredFields(const Flow& f) {
  return std::tuple(f.source, f.destination, f.real_destination, f.translated_source, f.source_port,
                    f.destination_port, f.real_destination_port, f.translated_source_port, f.protocol,
                    f.tcp_flags, f.denied, f.two_way, f.ended, f.waited, f.has_forward, f.has_reverse,
                    f.one_packet, f.unclear, f.reverse_tcp_flags, f.initiator, f.counted, f.reverse_counted,
                    f.sampling, f.start, f.reverse_start, f.end, f.unit);
}

Flow RandomFlow(std::mt19937_64& random) {
  const auto one_in = [&](unsigned chances) { return random() % chances == 0; };
  const auto address = [&] { return one_in(8) ? *Address::Parse("fd00::1") : Address::FromV4(random() % 2); };
  const auto time = [&]() -> std::optional<Micros> {
    if (one_in(4)) return std::nullopt;
    return 1'700'000'000 * kSecond + static_cast<Micros>(random() % kMinute) * (one_in(4) ? 1 : kMillisecond);
  };
  Flow flow = {.source = address(),
               .destination = address(),
               .source_port = static_cast<uint16_t>(random() % 2),
               .destination_port = static_cast<uint16_t>(random() % 2 * 65535 * (random() % 2)),
               .protocol = static_cast<uint8_t>(random()),
               .tcp_flags = static_cast<uint8_t>(random()),
               .initiator = static_cast<Initiator>(random() % 3),
               .counted = static_cast<Counted>(random() % 2),
               .reverse_counted = static_cast<Counted>(random() % 2),
               .sampling = static_cast<uint32_t>(one_in(2) ? 1 : random()),
               .start = time(),
               .reverse_start = time(),
               .end = time(),
               .unit = one_in(2) ? kSecond : 1};
  flow.real_destination = one_in(8) ? address() : flow.destination;
  flow.real_destination_port = one_in(8) ? 7 : flow.destination_port;
  if (one_in(8)) flow.translated_source = address();
  if (one_in(8)) flow.translated_source_port = 9;
  if (one_in(2)) flow.reverse_tcp_flags = random();
  for (bool* field : {&flow.denied, &flow.two_way, &flow.ended, &flow.waited, &flow.has_forward,
                      &flow.has_reverse, &flow.one_packet, &flow.unclear})
    *field = one_in(2);
  return flow;
}

TEST(FlowRows, KeepEachFlowWithItsTimesItsExporterAndItsArrival) {
  using Row = std::tuple<size_t, Micros, decltype(StoredFields({}))>;
  std::mt19937_64 random(1);
  FlowRowWriter writer;
  for (SpanId due = 0; due < 20; ++due) {
    std::vector<Row> written;
    for (size_t i = 0; i < 1000; ++i) {
      const Flow flow = RandomFlow(random);
      const auto& [exporter, arrived, fields] =
          written.emplace_back(i / 7 % 300, static_cast<Micros>(i / 5 % 3), StoredFields(flow));
      writer.Add(exporter, arrived, flow);
    }
    const std::string rows = writer.Take(due);
    std::vector<Row> read;
    ReadFlowRows(rows, [&](size_t exporter, Micros arrived, std::span<Flow> flows) {
      for (const Flow& flow : flows) read.emplace_back(exporter, arrived, StoredFields(flow));
    });
    ASSERT_TRUE(read == written);
    EXPECT_EQ(ReadFlowRowsHead(rows).due, due);
    EXPECT_EQ(ReadFlowRowsHead(rows).flows, 1000);
  }
}

TEST(FlowRows, OfALaterFormatAreRefused) { EXPECT_THROW(ReadFlowRowsHead("\x02\x01\x01"), Error); }

}  // namespace
}  // namespace ripplemap::netflow
