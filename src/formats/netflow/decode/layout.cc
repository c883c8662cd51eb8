#include "formats/netflow/decode/layout.h"

#include <map>
#include <set>

namespace ripplemap::netflow {
namespace {

constexpr uint8_t kLongLengthFollows = 255;

using enum Slot;

const std::map<uint32_t, Slot> kElements = {{1, kOctets},
                                            {2, kPackets},
                                            {4, kProtocol},
                                            {6, kTcpFlags},
                                            {7, kSourcePort},
                                            {8, kSource4},
                                            {10, kIngress},
                                            {11, kDestinationPort},
                                            {12, kDestination4},
                                            {14, kEgress},
                                            {21, kEndUptime},
                                            {22, kStartUptime},
                                            {27, kSource6},
                                            {28, kDestination6},
                                            {34, kSamplingInterval},
                                            {48, kSampler},
                                            {50, kSamplingInterval},
                                            {85, kOctets},
                                            {86, kPackets},
                                            {89, kForwardingStatus},
                                            {136, kEndReason},
                                            {138, kObservationPoint},
                                            {141, kLineCard},
                                            {143, kProcess},
                                            {149, kDomain},
                                            {150, kStartSeconds},
                                            {151, kEndSeconds},
                                            {152, kStartMillis},
                                            {153, kEndMillis},
                                            {154, kStartMicros},
                                            {155, kEndMicros},
                                            {156, kStartNanos},
                                            {157, kEndNanos},
                                            {158, kStartDelta},
                                            {159, kEndDelta},
                                            {160, kBootMillis},
                                            {164, kIgnoredPackets},
                                            {166, kUnsentFlows},
                                            {167, kUnsentPackets},
                                            {225, kNatSource4},
                                            {226, kNatDestination4},
                                            {227, kNatSourcePort},
                                            {228, kNatDestinationPort},
                                            {233, kFirewallEvent},
                                            {239, kInitiator},
                                            {281, kNatSource6},
                                            {282, kNatDestination6},
                                            {302, kSampler},
                                            {304, kPacketAlgorithm},
                                            {305, kTaken},
                                            {306, kSkipped},
                                            {307, kTaken},
                                            {308, kSkipped},
                                            {309, kSampleSize},
                                            {310, kPopulation},
                                            {311, kProbability},
                                            {329, kHashMin},
                                            {330, kHashMax},
                                            {331, kSelectedMin},
                                            {332, kSelectedMax},
                                            {390, kFlowAlgorithm},
                                            {396, kTaken},
                                            {397, kSkipped},
                                            {398, kTaken},
                                            {399, kSkipped},
                                            {kReverse + 1, kReverseCount},
                                            {kReverse + 2, kReverseCount},
                                            {kReverse + 6, kReverseTcpFlags},
                                            {kReverse + 22, kReverseStartUptime},
                                            {kReverse + 85, kReverseCount},
                                            {kReverse + 86, kReverseCount},
                                            {kReverse + 150, kReverseStartSeconds},
                                            {kReverse + 152, kReverseStartMillis},
                                            {kReverse + 154, kReverseStartMicros},
                                            {kReverse + 156, kReverseStartNanos},
                                            {kReverse + 158, kReverseStartDelta},
                                            // Cisco ASA's
                                            {40001, kNatSource4},
                                            {40002, kNatDestination4},
                                            {40003, kNatSourcePort},
                                            {40004, kNatDestinationPort},
                                            {40005, kFirewallEvent}};

// A field whose length doesn't suit its meaning is skipped like an unknown one.
Slot SlotOf(const pb::ExporterMemory::Field& field) {
  const auto found = kElements.find(field.element());
  if (found == kElements.end() || field.length() == 0) return kIgnored;
  const Slot slot = found->second;
  if (slot == kSource6 || slot == kDestination6 || slot == kNatDestination6 || slot == kNatSource6) {
    return field.length() == sizeof(Address) ? slot : kIgnored;
  }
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
    holds_flows_ |=
        !definition_.options() && (slots_.back() == Slot::kSource4 || slots_.back() == Slot::kSource6);
    two_way_ |= field.element() >= kReverse;
    varies_ |= field.length() == kVariableLength;
    least_length_ += field.length() == kVariableLength ? 1 : field.length();
  }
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
