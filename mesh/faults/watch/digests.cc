#include "mesh/faults/watch/digests.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

namespace ripplemesh {
namespace {

uint64_t Hash(const std::string& text) { return std::hash<std::string>()(text); }

}  // namespace

uint32_t ConnectionKey(const ripplemap::Endpoints& ends) {
  return static_cast<uint32_t>(Hash(fmt::format("{} {} {} {}", ends.client.ToV4(), ends.client_port,
                                                ends.server.ToV4(), ends.server_port)));
}

uint64_t DigestOf(const google::protobuf::Message& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&coded);
  }
  return Hash(bytes);
}

history::Batch Describe(const ripplemap::Batch& batch, bool complete) {
  const auto digest = [&](Micros unit) {
    uint64_t sum = 0;
    for (const ripplemap::FlowRecord& flow : batch.flows)
      sum +=
          Hash(fmt::format("{} {} {}", ConnectionKey(flow.ends), flow.start / unit * unit, flow.duration_us));
    return sum;
  };
  history::Batch described;
  described.set_host(batch.header.piece.host);
  described.set_span(batch.header.piece.span);
  described.set_index(batch.header.index);
  described.set_records(batch.flows.size());
  described.set_digest(digest(1));
  described.set_rounded_digest(digest(ripplemap::kMillisecond));
  described.set_complete(complete);
  return described;
}

}  // namespace ripplemesh
