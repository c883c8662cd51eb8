#include "roles/controller/leader/reply_clients.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "proto/plan.pb.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// Whether `test` holds for any message in that field. It finds the input at the start of each.
bool AnyOf(int field, CodedInputStream& input, const auto& test) {
  while (const uint32_t tag = input.ReadTag()) {
    if (tag != WireFormatLite::MakeTag(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED)) {
      if (!WireFormatLite::SkipField(&input, tag)) break;
      continue;
    }
    const CodedInputStream::Limit outer = input.ReadLengthAndPushLimit();
    if (test()) return true;
    input.Skip(input.BytesUntilLimit());
    input.PopLimit(outer);
  }
  return false;
}

}  // namespace

bool HoldsRepliesTo(const std::set<HostId>& hosts, std::string_view plan) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(plan.data()), static_cast<int>(plan.size()));
  return AnyOf(pb::HostPlan::kInstancesFieldNumber, input, [&] {
    return AnyOf(pb::InstancePlan::kOnRepliesFieldNumber, input, [&] {
      // Fields are written in the order of their numbers, and not at all if they are 0.
      static_assert(pb::InstancePlan::ReplyRule::kClientHostFieldNumber == 1);
      uint32_t client = 0;
      if (input.ExpectTag(WireFormatLite::MakeTag(1, WireFormatLite::WIRETYPE_VARINT)))
        input.ReadVarint32(&client);
      return hosts.contains(client);
    });
  });
}

bool HoldsCalls(std::string_view plan) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(plan.data()), static_cast<int>(plan.size()));
  return AnyOf(pb::HostPlan::kCallsFieldNumber, input, [] { return true; });
}

}  // namespace ripplemap::controller
