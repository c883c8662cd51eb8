#include "formats/netflow/decode/layout.h"

#include <map>
#include <set>

namespace ripplemap::netflow {
namespace {

constexpr uint8_t kLongLengthFollows = 255;

using enum Slot;

// By IANA's numbers, but for the last group.
// clang-format off
const std::map<uint32_t, Slot> kElements = {
    // The ends
    {4, kProtocol}, {7, kSourcePort}, {8, kSource4}, {11, kDestinationPort}, {12, kDestination4}, {27, kSource6},
    {28, kDestination6}, {193, kNextHeader}, {225, kNatSource4}, {226, kNatDestination4},
    {227, kNatSourcePort}, {228, kNatDestinationPort}, {239, kInitiator}, {256, kEtherType},
    {281, kNatSource6}, {282, kNatDestination6},
    // What became of the flow. The counts of each flag (218 to 223) are left out, because Open vSwitch fills
    // them with those of its whole bridge.
    {6, kTcpFlags}, {kReverse + 6, kReverseTcpFlags}, {89, kForwardingStatus}, {136, kEndReason},
    {233, kFirewallEvent},
    // Counts
    {1, kOctets}, {2, kPackets}, {23, kOutOctets}, {24, kOutPackets}, {25, kShortest}, {26, kLongest},
    {85, kTotalOctets}, {86, kTotalPackets}, {231, kInitiatorPayload}, {232, kResponderPayload},
    {298, kInitiatorPackets}, {299, kResponderPackets}, {kReverse + 1, kReverseOctets},
    {kReverse + 2, kReversePackets}, {kReverse + 85, kReverseTotalOctets}, {kReverse + 86, kReverseTotalPackets},
    // Times
    {21, kEndUptime}, {22, kStartUptime}, {150, kStartSeconds}, {151, kEndSeconds}, {152, kStartMillis},
    {153, kEndMillis}, {154, kStartMicros}, {155, kEndMicros}, {156, kStartNanos}, {157, kEndNanos},
    {158, kStartDelta}, {159, kEndDelta}, {160, kBootMillis}, {323, kEventMillis},
    {kReverse + 22, kReverseStartUptime}, {kReverse + 150, kReverseStartSeconds},
    {kReverse + 152, kReverseStartMillis}, {kReverse + 154, kReverseStartMicros},
    {kReverse + 156, kReverseStartNanos}, {kReverse + 158, kReverseStartDelta},
    // Sampling
    {34, kSamplingInterval}, {48, kSampler}, {50, kSamplingInterval}, {302, kSampler}, {304, kPacketAlgorithm},
    {305, kTaken}, {306, kSkipped}, {307, kTaken}, {308, kSkipped}, {309, kSampleSize}, {310, kPopulation},
    {311, kProbability}, {329, kHashMin}, {330, kHashMax}, {331, kSelectedMin}, {332, kSelectedMax},
    {390, kFlowAlgorithm}, {396, kTaken}, {397, kSkipped}, {398, kTaken}, {399, kSkipped},
    // The exporter's parts, and what they missed
    {10, kIngress}, {14, kEgress}, {138, kObservationPoint}, {141, kLineCard}, {143, kProcess}, {149, kDomain},
    {164, kIgnoredPackets}, {166, kUnsentFlows}, {167, kUnsentPackets},
    // An older Cisco ASA's
    {40001, kNatSource4}, {40002, kNatDestination4}, {40003, kNatSourcePort}, {40004, kNatDestinationPort},
    {40005, kFirewallEvent}};
// clang-format on

// A field whose length doesn't suit its meaning is skipped like an unknown one.
Slot SlotOf(const pb::ExporterMemory::Field& field) {
  const auto found = kElements.find(field.element());
  if (found == kElements.end() || field.length() == 0) return kIgnored;
  const Slot slot = found->second;
  if (slot == kSource6 || slot == kDestination6 || slot == kNatDestination6 || slot == kNatSource6) {
    return field.length() == sizeof(Address) ? slot : kIgnored;
  }
  if ((slot == kStartMicros || slot == kEndMicros) && field.length() == kTimevalLength) return slot;
  return field.length() <= sizeof(uint64_t) ? slot : kIgnored;
}

bool DescribesSelector(Slot slot) { return slot >= kSamplingInterval && slot <= kFlowAlgorithm; }

}  // namespace

Layout::Layout(pb::ExporterMemory::Template definition) : definition_(std::move(definition)) {
  std::set<uint32_t> selector_elements;
  for (const pb::ExporterMemory::Field& field : definition_.fields()) {
    slots_.push_back(SlotOf(field));
    if (DescribesSelector(slots_.back()) && !selector_elements.insert(field.element()).second)
      places_.Set(kChainedSelectors, 0, 0);
    places_.Set(slots_.back(), least_length_, field.length());
    two_way_ |= field.element() >= kReverse;
    varies_ |= field.length() == kVariableLength;
    least_length_ += field.length() == kVariableLength ? 1 : field.length();
  }
  holds_flows_ = !definition_.options() && Blank().Has(kSource4, kSource6, kEtherType);
}

std::optional<Record> Layout::Walk(Cursor& set) {
  const char* start = set.rest().data();
  for (int i = 0; i < definition_.fields_size(); ++i) {
    size_t length = definition_.fields(i).length();
    if (length == kVariableLength) {
      length = set.Read<uint8_t>();
      if (length == kLongLengthFollows) length = set.Read<uint16_t>();
    }
    places_.Set(slots_[i], set.Take(length).data() - start, length);
  }
  if (set.overrun()) return std::nullopt;
  return Record(start, places_);
}

}  // namespace ripplemap::netflow
