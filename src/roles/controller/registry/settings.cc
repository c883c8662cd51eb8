#include "roles/controller/registry/settings.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/util/message_differencer.h>

#include "questions/source/control.h"
#include "roles/controller/archive/blob.h"

namespace ripplemap::controller {
namespace {

constexpr int kEarlierCatalogs = 16;
constexpr double kLowestFalseRate = 1e-12;
constexpr double kHighestFalseRate = 0.1;
// The policy lives in etcd, whose requests are limited to 1.5 MiB.
constexpr size_t kMaxLimitedServices = 4000;

template <typename Entry>
void MergeEntries(const google::protobuf::RepeatedPtrField<Entry>& wanted,
                  google::protobuf::RepeatedPtrField<Entry>& entries) {
  absl::flat_hash_map<std::string, Entry*> by_name;
  for (Entry& entry : entries) {
    entry.set_retired(true);
    by_name[entry.name()] = &entry;
  }
  for (const Entry& entry : wanted) {
    if (entry.retired()) continue;
    const auto found = by_name.find(entry.name());
    *(found != by_name.end() ? found->second : entries.Add()) = entry;
  }
}

void SetBudget(const std::string& service, uint32_t ppm, const Catalog& catalog, pb::Policy& policy) {
  if (ppm > kFullBudgetPpm)
    throw Error("budget for {}: {} ppm is over the limit of {}", service, ppm, kFullBudgetPpm);
  if (catalog.FindService(service) == kNoService && !policy.budget_ppm().contains(service)) {
    throw Error("budget for {}: the catalog has no such service", service);
  }
  if (ppm == kFullBudgetPpm) {
    policy.mutable_budget_ppm()->erase(service);
  } else {
    (*policy.mutable_budget_ppm())[service] = ppm;
  }
}

}  // namespace

pb::Catalog MergeCatalog(const pb::Catalog& current, const pb::Catalog& wanted) {
  const Catalog checked(wanted);
  pb::Catalog merged = current;
  MergeEntries(checked.data().hosts(), *merged.mutable_hosts());
  MergeEntries(checked.data().services(), *merged.mutable_services());
  if (current.version() == 0 || !google::protobuf::util::MessageDifferencer::Equals(merged, current)) {
    merged.set_version(current.version() + 1);
  }
  return merged;
}

pb::Blob SetCatalog(const pb::Catalog& catalog, pb::StoredSettings& stored) {
  pb::Blob blob = MakeBlob(kCatalogBlob, catalog.SerializeAsString());
  auto& earlier = *stored.mutable_earlier_catalogs();
  if (!stored.catalog().empty()) stored.add_earlier_catalogs(stored.catalog());
  if (earlier.size() > kEarlierCatalogs) earlier.erase(earlier.begin());
  stored.set_catalog(blob.id());
  stored.mutable_settings()->set_catalog_version(catalog.version());
  stored.mutable_settings()->set_revision(stored.settings().revision() + 1);
  return blob;
}

void ApplyChange(const pb::SettingsChange& change, const Catalog& catalog, pb::Settings& settings) {
  settings.set_revision(settings.revision() + 1);
  pb::Policy& policy = *settings.mutable_policy();
  if (change.has_paused()) policy.set_paused(change.paused());
  if (change.has_paused() && !change.paused()) settings.set_resumed_revision(settings.revision());
  for (const auto& [service, ppm] : change.budget_ppm()) SetBudget(service, ppm, catalog, policy);
  if (policy.budget_ppm().size() > kMaxLimitedServices) {
    throw Error("budget: at most {} services can have a limit of their own", kMaxLimitedServices);
  }
  if (!change.has_false_rate()) return;
  const bool in_range = change.false_rate() >= kLowestFalseRate && change.false_rate() <= kHighestFalseRate;
  if (!in_range) {
    throw Error("false rate: {} is not between {} and {}", change.false_rate(), kLowestFalseRate,
                kHighestFalseRate);
  }
  settings.set_false_rate(change.false_rate());
}

uint32_t BudgetOf(const pb::Policy& policy, const std::string& service) {
  const auto found = policy.budget_ppm().find(service);
  return found == policy.budget_ppm().end() ? kFullBudgetPpm : found->second;
}

}  // namespace ripplemap::controller
