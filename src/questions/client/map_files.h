#pragma once

#include <map>
#include <memory>
#include <string>

#include "proto/controller.pb.h"
#include "proto/map.pb.h"
#include "questions/source/map_assembler.h"

namespace ripplemap {

// The files of the version that a client read last, so that it fetches only the new ones of the next. Cheap
// to copy. Not thread-safe.
class MapFiles {
 public:
  pb::MapRequest RequestFor(uint32_t version) const;
  // `reply` must answer the last request. Throws Error if it is damaged.
  std::shared_ptr<const pb::Map> Take(pb::MapReply reply);

 private:
  std::map<std::string, std::shared_ptr<const std::string>> files_;
  std::shared_ptr<MapAssembler> assembler_ = std::make_shared<MapAssembler>();
};

}  // namespace ripplemap
