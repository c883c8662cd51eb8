#include "mesh/bench/copies.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "mesh/model/mesh_catalog.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

static_assert(kNoHost == kNoService);

struct Offsets {
  uint32_t hosts = 0;
  uint32_t services = 0;

  // The messages of analysis.proto use the same few names for every field that holds an ID.
  uint32_t For(const FieldDescriptor& field) const {
    static const absl::flat_hash_set<std::string> kHostFields = {"host", "server", "peer"};
    static const absl::flat_hash_set<std::string> kServiceFields = {"service", "services", "caller", "callee",
                                                                    "callees", "after",    "doors"};
    if (field.cpp_type() != FieldDescriptor::CPPTYPE_UINT32) return 0;
    return kHostFields.contains(field.name()) ? hosts : kServiceFields.contains(field.name()) ? services : 0;
  }
};

void Renumber(const FieldDescriptor* field, uint32_t offset, Message& message) {
  const google::protobuf::Reflection& access = *message.GetReflection();
  const auto moved = [&](uint32_t id) { return id == kNoService ? id : id + offset; };
  if (!field->is_repeated())
    return access.SetUInt32(&message, field, moved(access.GetUInt32(message, field)));
  for (int i = 0; i < access.FieldSize(message, field); ++i)
    access.SetRepeatedUInt32(&message, field, i, moved(access.GetRepeatedUInt32(message, field, i)));
}

void Renumber(const Offsets& offsets, Message& message) {
  const google::protobuf::Reflection& access = *message.GetReflection();
  for (int number = 0; number < message.GetDescriptor()->field_count(); ++number) {
    const FieldDescriptor* field = message.GetDescriptor()->field(number);
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) {
      if (const uint32_t offset = offsets.For(*field); offset != 0) Renumber(field, offset, message);
    } else if (field->is_repeated()) {
      for (int i = 0; i < access.FieldSize(message, field); ++i)
        Renumber(offsets, *access.MutableRepeatedMessage(&message, field, i));
    } else if (access.HasField(message, field)) {
      Renumber(offsets, *access.MutableMessage(&message, field));
    }
  }
}

std::string NameIn(uint32_t copy, const std::string& name) { return fmt::format("{}-{}", name, copy); }

}  // namespace

pb::Catalog Copies::Catalog() const {
  pb::Catalog all;
  all.set_version(original_.version());
  for (uint32_t copy = 0; copy < count_; ++copy) {
    for (pb::Catalog::Host host : original_.hosts()) {
      host.set_name(NameIn(copy, host.name()));
      host.set_addresses(0, NumberedAddress(all.hosts_size()).front());
      *all.add_hosts() = std::move(host);
    }
    for (pb::Catalog::Service service : original_.services()) {
      service.set_name(NameIn(copy, service.name()));
      for (std::string& host : *service.mutable_hosts()) host = NameIn(copy, host);
      *all.add_services() = std::move(service);
    }
  }
  return all;
}

pb::HostReport Copies::ReportIn(uint32_t copy, pb::HostReport report) const {
  Renumber({copy * original_.hosts_size(), copy * original_.services_size()}, report);
  return report;
}

}  // namespace ripplemesh::bench
