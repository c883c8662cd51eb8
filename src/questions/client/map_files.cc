#include "questions/client/map_files.h"

#include <google/protobuf/arena.h>

#include "questions/source/current_rates.h"
#include "questions/source/map_layers.h"
#include "questions/source/packing.h"
#include "questions/source/tidy_entries.h"

namespace ripplemap {

pb::MapRequest MapFiles::RequestFor(uint32_t version) const {
  pb::MapRequest request;
  request.set_version(version);
  request.set_takes_files(true);
  for (const auto& [id, content] : files_) request.add_files_held(id);
  return request;
}

std::shared_ptr<const pb::Map> MapFiles::Take(pb::MapReply reply) {
  if (!reply.has_stored()) return std::make_shared<const pb::Map>(UnpackMessage<pb::Map>(reply.data()));
  auto held = std::exchange(files_, {});
  for (auto& [id, content] : *reply.mutable_files())
    held[id] = std::make_shared<const std::string>(std::move(content));
  const auto read = [&](const std::string& id) {
    if (!held.contains(id)) throw Error("a controller left {} out of a map", id);
    return *(files_[id] = held[id]);
  };
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto* map = google::protobuf::Arena::CreateMessage<pb::Map>(arena.get());
  AssembleMap(reply.stored(), read, *map);
  TidyEntries(*map);
  ApplyRates(reply.stored(), read, *map);
  return {arena, map};
}

}  // namespace ripplemap
