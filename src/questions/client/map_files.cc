#include "questions/client/map_files.h"

#include "questions/source/packing.h"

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
  for (const std::string& id : FilesOf(reply.stored())) {
    if (!held.contains(id)) throw Error("a controller left {} out of a map", id);
    files_[id] = held[id];
  }
  return assembler_->Assemble(reply.stored(), [this](const std::string& id) { return *files_.at(id); });
}

}  // namespace ripplemap
