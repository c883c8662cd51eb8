#include "roles/controller/leader/reply_clients.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "proto/plan.pb.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// Calls `visit` with the number of each field that has a length, while `input` is limited to that field.
template <typename Visit>
void ForEachMessage(CodedInputStream& input, const Visit& visit) {
  while (const uint32_t tag = input.ReadTag()) {
    if (WireFormatLite::GetTagWireType(tag) != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      if (!WireFormatLite::SkipField(&input, tag)) return;
      continue;
    }
    const CodedInputStream::Limit limit = input.ReadLengthAndPushLimit();
    visit(WireFormatLite::GetTagFieldNumber(tag));
    input.Skip(input.BytesUntilLimit());
    input.PopLimit(limit);
  }
}

}  // namespace

PlanPartners PartnersOf(std::string_view plan) {
  PlanPartners partners;
  CodedInputStream input(reinterpret_cast<const uint8_t*>(plan.data()), static_cast<int>(plan.size()));
  ForEachMessage(input, [&](int field) {
    partners.holds_calls |= field == pb::HostPlan::kCallsFieldNumber;
    if (field != pb::HostPlan::kInstancesFieldNumber) return;
    ForEachMessage(input, [&](int inner_field) {
      if (inner_field != pb::InstancePlan::kOnRepliesFieldNumber) return;
      // Fields are written in the order of their numbers, and not at all if they are 0.
      static_assert(pb::InstancePlan::ReplyRule::kClientHostFieldNumber == 1);
      uint32_t client = 0;
      if (input.ExpectTag(WireFormatLite::MakeTag(1, WireFormatLite::WIRETYPE_VARINT)))
        input.ReadVarint32(&client);
      partners.clients.push_back(client);
    });
  });
  return partners;
}

}  // namespace ripplemap::controller
