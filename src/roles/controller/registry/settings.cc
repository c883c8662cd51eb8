#include "roles/controller/registry/settings.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/util/message_differencer.h>

#include "engine/catalog/asked_tests.h"
#include "engine/catalog/renamings.h"
#include "engine/stats/recompute.h"
#include "plumbing/rpc/rpc.h"
#include "questions/source/control.h"
#include "roles/controller/archive/blob.h"

namespace ripplemap::controller {
namespace {

constexpr int kEarlierCatalogs = 16;
// etcd's requests are limited, and a takeover's holds the policy four times.
constexpr size_t kMaxPolicyBytes = 256 << 10;
// A detector gets the catalog in one message with its briefings.
constexpr size_t kMaxCatalogBytes = kMaxMessageBytes - (16 << 20);

void Replace(const pb::Catalog::Service& wanted, pb::Catalog::Service& service) {
  auto rows = std::move(*service.mutable_instances());
  service = wanted;
  *service.mutable_instances() = std::move(rows);
}

void Replace(const pb::Catalog::Host& wanted, pb::Catalog::Host& host) {
  const pb::Catalog::Host joined = std::exchange(host, wanted);
  host.set_key(joined.key());
  host.set_certified_us(joined.certified_us());
  host.set_silent_since_us(joined.silent_since_us());
  host.set_holder_version(joined.holder_version());
}

template <typename Entry>
void MergeEntries(const google::protobuf::RepeatedPtrField<Entry>& wanted,
                  google::protobuf::RepeatedPtrField<Entry>& entries) {
  absl::flat_hash_map<std::string, Entry*> by_name;
  for (Entry& entry : entries) {
    if (entry.source().empty()) entry.set_retired(true);
    by_name[entry.name()] = &entry;
  }
  for (const Entry& entry : wanted) {
    if (entry.retired() || !entry.source().empty()) continue;
    const auto found = by_name.find(entry.name());
    Replace(entry, *(found != by_name.end() ? found->second : entries.Add()));
  }
}

void TakeAddressesFromSources(pb::Catalog& catalog) {
  absl::flat_hash_set<std::string> listed;
  const auto canonical = [](const std::string& text) {
    return Address::Parse(text).value_or(Address()).ToString();
  };
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (host.retired() || !host.source().empty()) continue;
    for (const std::string& address : host.addresses()) listed.insert(canonical(address));
  }
  for (pb::Catalog::Host& host : *catalog.mutable_hosts()) {
    if (host.source().empty()) continue;
    auto& addresses = *host.mutable_addresses();
    const auto is_listed = [&](const std::string& address) { return listed.contains(canonical(address)); };
    addresses.erase(std::remove_if(addresses.begin(), addresses.end(), is_listed), addresses.end());
  }
}

// Callers know a server only by its address, so a host that takes one takes its past too.
void NoteNewHolders(const pb::Catalog& current, pb::Catalog& changed) {
  const auto parse = [](const std::string& text) { return Address::Parse(text).value_or(Address()); };
  absl::flat_hash_map<Address, int> had;  // a host in use comes before a retired one
  for (const bool retired : {false, true}) {
    for (int id = 0; id < current.hosts_size(); ++id) {
      if (current.hosts(id).retired() != retired) continue;
      for (const std::string& address : current.hosts(id).addresses()) had.emplace(parse(address), id);
    }
  }
  for (int id = 0; id < changed.hosts_size(); ++id) {
    pb::Catalog::Host& host = *changed.mutable_hosts(id);
    if (host.retired()) continue;
    bool is_new = id < current.hosts_size() && current.hosts(id).agentless() != host.agentless();
    for (const std::string& address : host.addresses()) {
      const auto found = had.find(parse(address));
      if (found == had.end() || found->second == id) continue;
      const pb::Catalog::Host& last = current.hosts(found->second);
      is_new |= last.agentless() != host.agentless() || last.holder_version() != 0;
    }
    if (is_new) host.set_holder_version(changed.version());
  }
}

bool HasInherited(const pb::Catalog::Service& service) {
  return std::ranges::any_of(service.instances(), [](const pb::Catalog::Instance& row) {
    return !row.former_names().empty() || !row.kept_limits().empty();
  });
}

void RefuseFormer(const char* command, const std::string& service, const Catalog& catalog) {
  const ServiceId id = catalog.FindService(service);
  const std::string why = id == kNoService ? "" : WhyFormer(catalog, id);
  if (!why.empty()) throw Error("{}: {}", command, why);
}

void SetBudget(const std::string& service, uint32_t ppm, const Catalog& catalog, pb::Policy& policy) {
  if (ppm > kFullBudgetPpm)
    throw Error("budget for {}: {} ppm is over the limit of {}", service, ppm, kFullBudgetPpm);
  // The limit of a former name still binds its heirs, so it may be lifted, or said again.
  const bool is_said = policy.budget_ppm().contains(service) &&
                       policy.budget_ppm().at(service) < kFullBudgetPpm &&
                       (ppm == kFullBudgetPpm || ppm == policy.budget_ppm().at(service));
  const ServiceId id = catalog.FindService(service);
  const bool has_no_other_name = ppm < kFullBudgetPpm && id != kNoService && AwaitsAnHeir(catalog, id);
  if (!is_said && !has_no_other_name) RefuseFormer("budget", service, catalog);
  if (id == kNoService) {
    if (!policy.budget_ppm().contains(service))
      throw Error("budget for {}: the catalog has no such service", service);
    if (ppm != kFullBudgetPpm) {
      throw Error(
          "budget for {}: the catalog no longer lists it, so only `full` applies. If it was renamed or "
          "split, "
          "give the present names, from `ripplemap status`",
          service);
    }
  }
  // A source may have a service only watched, until the policy names it.
  if (ppm == kFullBudgetPpm && (id == kNoService || !catalog.service(id).leased())) {
    policy.mutable_budget_ppm()->erase(service);
    policy.mutable_budget_version()->erase(service);
  } else {
    (*policy.mutable_budget_ppm())[service] = ppm;
    if (HasInherited(catalog.service(id)))
      (*policy.mutable_budget_version())[service] = catalog.data().version();
  }
}

}  // namespace

void RequireRoom(const pb::Policy& policy) {
  if (policy.ByteSizeLong() <= kMaxPolicyBytes) return;
  throw Error(
      "budget: the names of the services with a limit of their own may take at most {} KiB; set some to full",
      kMaxPolicyBytes >> 10);
}

pb::Catalog MergeCatalog(const pb::Catalog& current, const pb::Catalog& wanted) {
  const Catalog checked(wanted);
  pb::Catalog merged = current;
  MergeEntries(checked.data().hosts(), *merged.mutable_hosts());
  MergeEntries(checked.data().services(), *merged.mutable_services());
  for (pb::Catalog::Service& service : *merged.mutable_services()) {
    if (service.retired()) service.clear_labels();
  }
  *merged.mutable_outside() = wanted.outside();
  TakeAddressesFromSources(merged);
  *merged.mutable_never() = wanted.never();
  *merged.mutable_declared() = wanted.declared();
  *merged.mutable_adopt() = wanted.adopt();
  const ListedCatalog throws_if_a_sources_host_has_gone(merged);
  if (current.version() > 0 && google::protobuf::util::MessageDifferencer::Equals(merged, current))
    return merged;
  return NextVersion(current, std::move(merged));
}

pb::Catalog NextVersion(const pb::Catalog& current, pb::Catalog changed) {
  if (changed.ByteSizeLong() > kMaxCatalogBytes) {
    throw Error("with its retired entries the catalog would take {} MiB, and the limit is {}",
                (changed.ByteSizeLong() >> 20) + 1, kMaxCatalogBytes >> 20);
  }
  changed.set_version(current.version() + 1);
  changed.clear_applied_as();
  NoteNewHolders(current, changed);
  return changed;
}

void PointAtCatalog(const std::string& blob, uint32_t version, pb::StoredSettings& stored) {
  auto& earlier = *stored.mutable_earlier_catalogs();
  if (!stored.catalog().empty()) stored.add_earlier_catalogs(stored.catalog());
  if (earlier.size() > kEarlierCatalogs) earlier.erase(earlier.begin());
  stored.set_catalog(blob);
  stored.mutable_settings()->set_catalog_version(version);
  stored.mutable_settings()->set_revision(stored.settings().revision() + 1);
}

pb::Blob SetCatalog(const pb::Catalog& catalog, pb::StoredSettings& stored) {
  pb::Blob blob = MakeBlob(kCatalogBlob, catalog.SerializeAsString());
  PointAtCatalog(blob.id(), catalog.version(), stored);
  return blob;
}

void ApplyChange(const pb::SettingsChange& change, const Catalog& catalog, pb::Settings& settings) {
  settings.set_revision(settings.revision() + 1);
  pb::Policy& policy = *settings.mutable_policy();
  const size_t limited = policy.budget_ppm().size() + policy.budget_version().size();
  if (change.has_paused()) policy.set_paused(change.paused());
  if (change.has_paused() && !change.paused()) settings.set_resumed_revision(settings.revision());
  for (const auto& [service, ppm] : change.budget_ppm()) SetBudget(service, ppm, catalog, policy);
  if (policy.budget_ppm().size() + policy.budget_version().size() > limited) RequireRoom(policy);
  if (!change.has_false_rate()) return;
  const bool in_range = change.false_rate() >= kLowestFalseRate && change.false_rate() <= kHighestFalseRate;
  if (!in_range) {
    throw Error("false rate: {} is not between {} and {}", change.false_rate(), kLowestFalseRate,
                kHighestFalseRate);
  }
  settings.set_false_rate(change.false_rate());
}

void AskForTest(const pb::AskedTest& test, const Catalog& catalog, Micros now, pb::Policy& policy) {
  for (const std::string& name : {test.from(), test.to()}) {
    if (catalog.FindService(name) == kNoService) throw Error("test: the catalog has no service {}", name);
    RefuseFormer("test", name, catalog);
  }
  if (test.from() == test.to()) throw Error("test: name two different services");
  auto& asked = *policy.mutable_asked();
  const auto is_over = [&](const pb::AskedTest& other) {
    return other.until_us() <= now || (other.from() == test.from() && other.to() == test.to());
  };
  asked.erase(std::remove_if(asked.begin(), asked.end(), is_over), asked.end());
  if (asked.size() >= kMostAskedTests) asked.erase(asked.begin());
  (*asked.Add() = test).set_until_us(now + kLifeOfAskedTest);
}

uint32_t BudgetOf(const pb::Policy& policy, const std::string& service) {
  const auto found = policy.budget_ppm().find(service);
  return found == policy.budget_ppm().end() ? kFullBudgetPpm : found->second;
}

std::string ReasonForPause(const pb::StoredSettings& stored) {
  return stored.pause_reason().empty() ? "an operator has paused them" : stored.pause_reason();
}

void TightenPolicy(const pb::Policy& other, pb::Policy& policy) {
  if (other.paused()) policy.set_paused(true);
  for (const auto& [service, ppm] : other.budget_ppm()) {
    const uint32_t lowest = std::min(ppm, BudgetOf(policy, service));
    (*policy.mutable_budget_ppm())[service] = lowest;
  }
}

}  // namespace ripplemap::controller
