#include "questions/perimeter/changes.h"

namespace ripplemap::perimeter {

void Changes::Add(const Subject& subject, const std::string& peer) { peers_[subject].insert(peer); }

void Changes::Add(const Subject& subject, const AddressSet& peers, const std::string& suffix) {
  for (const AddressRange& range : peers.Ranges()) {
    const HostId host = range.first == range.last ? catalog_.FindHost(range.first) : kNoHost;
    Add(subject,
        range.ToString() + (host == kNoHost ? "" : " (" + catalog_.host(host).name() + ")") + suffix);
  }
}

pb::Perimeter::Comparison Changes::Finish() const {
  pb::Perimeter::Comparison comparison;
  for (const auto& [subject, peers] : peers_) {
    for (const std::string& peer : peers) {
      pb::Perimeter::Comparison::Change& change = *comparison.add_changes();
      change.set_change(subject.dropped ? "dropped" : "added");
      change.set_service(subject.service);
      change.set_direction(subject.egress ? "out" : "in");
      change.set_peer(peer);
    }
    if (!subject.dropped) comparison.set_added(comparison.changes_size());
  }
  comparison.set_dropped(comparison.changes_size() - comparison.added());
  return comparison;
}

}  // namespace ripplemap::perimeter
