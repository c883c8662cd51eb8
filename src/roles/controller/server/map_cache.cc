#include "roles/controller/server/map_cache.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "questions/source/map_layers.h"
#include "questions/source/map_summary.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/rate_writer.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kCachedVersions = 4;

}  // namespace

std::shared_ptr<const pb::Map> ServedMap::ParsedLocked() {
  std::shared_ptr<const pb::Map> map = parsed_.lock();
  if (!map) parsed_ = map = ReadMap(archive_, stored_, assembler_);
  return map;
}

std::shared_ptr<const pb::Map> ServedMap::Parsed() {
  const absl::MutexLock lock(&mutex_);
  return ParsedLocked();
}

std::string ServedMap::Packed() {
  const absl::MutexLock lock(&mutex_);
  if (packed_.empty()) packed_ = Pack(ParsedLocked()->SerializeAsString());
  return packed_;
}

pb::ClusterStatus::MapSummary ServedMap::Summary() {
  const absl::MutexLock lock(&mutex_);
  if (!summary_) summary_ = SummarizeMap(*ParsedLocked());
  return *summary_;
}

pb::MapReply ServedMap::ReplyTo(const pb::MapRequest& request) {
  pb::MapReply reply;
  if (!request.takes_files() || stored_.parts().empty()) {
    reply.set_data(Packed());
    return reply;
  }
  *reply.mutable_stored() = stored_;
  for (const std::string& id : FilesOf(stored_)) {
    if (std::ranges::count(request.files_held(), id) == 0)
      (*reply.mutable_files())[id] = std::move(*archive_.Read(id).mutable_data());
  }
  return reply;
}

std::shared_ptr<ServedMap> MapCache::Get(const pb::StoredMap& stored) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find_if(newest_first_, [&](const auto& served) {
    return google::protobuf::util::MessageDifferencer::Equals(served->stored(), stored);
  });
  if (found != newest_first_.end()) {
    newest_first_.splice(newest_first_.begin(), newest_first_, found);
  } else {
    newest_first_.push_front(std::make_shared<ServedMap>(archive_, assembler_, stored));
    if (newest_first_.size() > kCachedVersions) newest_first_.pop_back();
  }
  return newest_first_.front();
}

pb::ClusterStatus::MapSummary MapCache::Summary(const pb::Head& head) {
  return head.summary().has_unmerged() ? Get(WithCurrentRates(head))->Summary() : head.summary();
}

}  // namespace ripplemap::controller
