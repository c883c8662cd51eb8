#include "roles/controller/archive/map_codec.h"

#include <map>

#include "proto/archive.pb.h"
#include "questions/source/packing.h"

namespace ripplemap::controller {
namespace {

// No message begins with a 0, so a reader of format 1 fails on it.
constexpr std::string_view kFormat2("\0\2", 2);

}  // namespace

pb::Map DecodeMap(std::string_view bytes) {
  if (!bytes.starts_with(kFormat2)) return ParseMessage<pb::Map>(bytes);
  auto parts = ParseMessage<pb::MapParts>(bytes.substr(kFormat2.size()));
  auto pick = parts.picks().begin();
  const auto next = [&] {
    if (pick == parts.picks().end() || *pick >= static_cast<uint32_t>(parts.values_size()))
      throw Error("a stored map lacks some of its figures");
    return parts.values(static_cast<int>(*pick++));
  };
  pb::Map& map = *parts.mutable_map();
  for (pb::Unexplained& entry : *map.mutable_unexplained()) entry.set_connections_per_s(next());
  for (pb::Unexplained& entry : *map.mutable_unexplained()) entry.set_share(next());
  for (pb::Unresolved& entry : *map.mutable_unresolved()) entry.set_statistic(next());
  std::map<std::string_view, double*> by_service;
  for (auto& [service, rate] : *map.mutable_requests_per_s()) by_service[service] = &rate;
  for (const auto& [service, rate] : by_service) *rate = next();
  return std::move(map);
}

}  // namespace ripplemap::controller
