#include "formats/netflow/decode/v5.h"

namespace ripplemap::netflow {
namespace {

constexpr uint16_t kSamplingIntervalMask = 0x3fff;
constexpr uint32_t kNanosPerMicro = 1000;

// Version 5 is one fixed template.
constexpr Places V5Places() {
  Places places;
  places.Set(Slot::kSource4, 0, 4);
  places.Set(Slot::kDestination4, 4, 4);
  places.Set(Slot::kPackets, 16, 4);
  places.Set(Slot::kOctets, 20, 4);
  places.Set(Slot::kStartUptime, 24, 4);
  places.Set(Slot::kEndUptime, 28, 4);
  places.Set(Slot::kSourcePort, 32, 2);
  places.Set(Slot::kDestinationPort, 34, 2);
  places.Set(Slot::kTcpFlags, 37, 1);
  places.Set(Slot::kProtocol, 38, 1);
  return places;
}
constexpr Places kPlaces = V5Places();

}  // namespace

void ReadV5(Cursor bytes, Message& message, std::vector<Flow>& flows) {
  Header& header = message.header;
  const auto count = bytes.Read<uint16_t>();
  header.uptime_ms = bytes.Read<uint32_t>();
  header.export_time = bytes.Read<uint32_t>() * kSecond;
  header.export_time += bytes.Read<uint32_t>() / kNanosPerMicro;
  header.sequence = bytes.Read<uint32_t>();
  header.domain = bytes.Read<uint16_t>();  // the engine's type and ID
  const uint32_t sampling = std::max(1, bytes.Read<uint16_t>() & kSamplingIntervalMask);
  const Options none;
  for (; message.flows < count && bytes.rest().size() >= kV5RecordLength; ++message.flows) {
    AppendFlow(Record(bytes.Take(kV5RecordLength).data(), kPlaces), header, none, flows);
    flows.back().sampling = sampling;
  }
  if (bytes.overrun() || message.flows < count) message.fault = "it is cut short";
}

}  // namespace ripplemap::netflow
