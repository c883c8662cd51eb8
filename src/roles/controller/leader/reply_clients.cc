#include "roles/controller/leader/reply_clients.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "proto/plan.pb.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// Calls `visit` for each message in that field. It finds the input at the start of each.
void ForEach(int field, CodedInputStream& input, const auto& visit) {
  while (const uint32_t tag = input.ReadTag()) {
    if (tag != WireFormatLite::MakeTag(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED)) {
      if (!WireFormatLite::SkipField(&input, tag)) break;
      continue;
    }
    const CodedInputStream::Limit outer = input.ReadLengthAndPushLimit();
    visit();
    input.Skip(input.BytesUntilLimit());
    input.PopLimit(outer);
  }
}

}  // namespace

std::vector<HostId> ReplyClientsOf(std::string_view plan) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(plan.data()), static_cast<int>(plan.size()));
  std::vector<HostId> clients;
  ForEach(pb::HostPlan::kInstancesFieldNumber, input, [&] {
    ForEach(pb::InstancePlan::kOnRepliesFieldNumber, input, [&] {
      // Fields are written in the order of their numbers, and not at all if they are 0.
      static_assert(pb::InstancePlan::ReplyRule::kClientHostFieldNumber == 1);
      uint32_t client = 0;
      if (input.ExpectTag(WireFormatLite::MakeTag(1, WireFormatLite::WIRETYPE_VARINT)))
        input.ReadVarint32(&client);
      clients.push_back(client);
    });
  });
  return clients;
}

}  // namespace ripplemap::controller
