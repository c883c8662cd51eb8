#include "roles/controller/leader/founding.h"

#include <random>

#include "roles/controller/registry/descent.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {

uint64_t DrawLineage() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1)(random);
}

Draft DraftFounding(const Founding& founding) {
  Draft draft;
  draft.head.set_lineage(DrawLineage());
  pb::StoredSettings& stored = *draft.head.mutable_settings();
  stored.set_origin(DrawLineage());
  stored.mutable_settings()->set_false_rate(founding.false_rate);
  const pb::Catalog catalog = MergeCatalog({}, founding.catalog);
  draft.blobs.push_back(SetCatalog(catalog, stored));
  NoteOrder(catalog, stored);
  return draft;
}

void CheckNeverLed(std::map<std::string, SiteClient>& sites) {
  size_t listed = 0;
  size_t answered = 0;
  for (auto& [site, client] : sites) {
    for (const CollectorStatus& collector : client.Collectors()) {
      ++listed;
      answered += collector.error.empty() ? 1 : 0;
      if (collector.state.fence() == 0 && collector.state.led_host().empty()) continue;
      const std::string witness = collector.state.fence() != 0 ? "collector " + collector.name
                                                               : "the agent of " + collector.state.led_host();
      throw Unavailable(
          "the controllers and etcd are empty, but {} has had a leader before, so the map has been "
          "lost; run `ripplemap restore` with a backup, or `ripplemap start-afresh`",
          witness);
    }
  }
  if (listed > 0 && answered * 2 <= listed) {
    throw Unavailable("a new cluster starts once most of its collectors answer, and {} of {} do", answered,
                      listed);
  }
}

}  // namespace ripplemap::controller
