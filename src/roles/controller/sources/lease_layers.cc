#include "roles/controller/sources/lease_layers.h"

#include "roles/controller/archive/blob.h"

namespace ripplemap::controller {

std::vector<std::string> LeaseLayers::Store(const LeaseDesk& desk, std::vector<pb::Blob>& blobs) {
  while (const std::optional<pb::Leases> changes = desk.Since(layers_.empty() ? 0 : layers_.back().serial)) {
    if (changes->whole()) layers_.clear();
    const size_t bytes = changes->ByteSizeLong();
    if (layers_.empty() || layers_.back().bytes > 2 * bytes) {
      blobs.push_back(MakeBlob(kMapBlob, changes->SerializeAsString()));
      layers_.push_back({blobs.back().id(), changes->serial(), bytes});
      break;
    }
    layers_.pop_back();
  }
  std::vector<std::string> ids(layers_.size());
  std::ranges::transform(layers_, ids.begin(), &Layer::blob);
  return ids;
}

}  // namespace ripplemap::controller
