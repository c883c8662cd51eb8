#include "questions/perimeter/in_force.h"

#include <algorithm>

#include "questions/perimeter/firewall.h"
#include "questions/perimeter/network_policy.h"
#include "questions/perimeter/rule_reader.h"

namespace ripplemap::perimeter {
namespace {

// Lists what `wider` lets through and `narrower` doesn't.
class Lister {
 public:
  Lister(const Catalog& catalog, const char* change, pb::Perimeter::Comparison& out)
      : catalog_(catalog), change_(change), out_(out) {}

  void Compare(const Rules& wider, const Rules& narrower) {
    for (const auto& [subject, rule] : wider) {
      const auto other = narrower.find(subject);
      Compare(subject, rule, other == narrower.end() ? Rule() : other->second);
    }
    for (const auto& [subject, rule] : narrower) {
      if (!wider.contains(subject)) Add(subject, "everyone else");
    }
  }

 private:
  void Compare(const Subject& subject, const Rule& wider, const Rule& narrower) {
    for (const AddressRange& whole : wider.addresses.Ranges()) {
      for (const AddressRange& range : narrower.addresses.Missing(whole)) {
        const HostId host = range.first == range.last ? catalog_.FindHost(range.first) : kNoHost;
        Add(subject, range.ToString() + (host == kNoHost ? "" : " (" + catalog_.host(host).name() + ")"));
      }
    }
    for (const std::string& opening : wider.openings) {
      if (!narrower.openings.contains(opening)) Add(subject, opening);
    }
    for (const std::string& socket : narrower.guarded) {
      if (!wider.guarded.contains(socket)) Add(subject, "everyone else, at " + socket);
    }
  }

  void Add(const Subject& subject, const std::string& peer) {
    pb::Perimeter::Comparison::Change& change = *out_.add_changes();
    change.set_change(change_);
    change.set_service(subject.service);
    change.set_direction(subject.egress ? "out" : "in");
    change.set_peer(peer);
  }

  const Catalog& catalog_;
  const char* change_;
  pb::Perimeter::Comparison& out_;
};

}  // namespace

pb::Perimeter::Comparison CompareRules(const Perimeter& perimeter, const std::string& in_force,
                                       const std::string& name, const std::string& pod_label) {
  const Catalog& catalog = perimeter.graph().catalog();
  const bool policies = in_force.find("apiVersion") != std::string::npos;
  const auto read = [&](const std::string& text) {
    return policies ? ReadPolicies(text, name) : ReadNftables(text, name, catalog);
  };
  const Rules before = read(in_force);
  const Rules after =
      read(policies ? ToNetworkPolicies(perimeter, name, pod_label) : Firewall(perimeter).ToNftables(name));
  pb::Perimeter::Comparison comparison;
  Lister(catalog, "added", comparison).Compare(after, before);
  comparison.set_added(comparison.changes_size());
  Lister(catalog, "dropped", comparison).Compare(before, after);
  comparison.set_dropped(comparison.changes_size() - comparison.added());
  return comparison;
}

}  // namespace ripplemap::perimeter
