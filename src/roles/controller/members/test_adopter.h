// For tests only: an adopter, with the parts of a leader that it talks to.
#pragma once

#include <gmock/gmock.h>

#include "engine/catalog/budgets.h"
#include "engine/catalog/test_leases.h"
#include "plumbing/base/packed_addresses.h"
#include "plumbing/base/testing.h"
#include "roles/controller/leader/plan_limits.h"
#include "roles/controller/members/adopter.h"
#include "roles/controller/registry/heirs.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/sources/adoption.h"
#include "roles/controller/sources/lease_desk.h"

namespace ripplemap::controller {

inline std::string Unit(const std::string& name, int port) {
  return fmt::format(
      R"(programs {{ id: "{0}" name: "{0}" unit: "{0}.service" program {{ unit: "{0}.service" }}
                                    ports {{ port: {1} }} }})",
      name, port);
}

inline std::string Container(const std::string& name, const std::string& more) {
  return fmt::format(
      R"(programs {{ id: "{0}" name: "{0}" container: "{0}" program {{ container: "{0}" }} {1} }})", name,
      more);
}

inline std::string Command(const std::string& command, int port) {
  return fmt::format(R"(programs {{ id: "{0}-{1}" name: "{0}-{1}" command: "{0}" ports {{ port: {1} }} }})",
                     command, port);
}

inline const std::string kAllow = R"(adopt { host: "*" holds: ALLOW })";

// Hosts a and b have joined, and the leader keeps the leases.
class Adopting : public testing::Test {
 protected:
  Adopting() {
    desk_.SetCatalog(Catalog(FromText<pb::Catalog>(R"(version: 1
        hosts { name: "a" site: "s" source: "agents" key: "1" }
        hosts { name: "b" site: "s" source: "agents" key: "2" })")));
    Pass(kMinute);
  }
  void Pass(Micros time) {
    for (int step = 0; step < 4; ++step) {
      now_ += time / 4;
      for (const auto& [host, text] : says_) adopter_->Hear(host, FromText<pb::HostSurvey>(text), now_);
      pb::SourceReport report = adopter_->Step(catalog(), policy_, now_);
      report.set_whole(std::exchange(is_new_term_, false));
      desk_.Report(report);
      pb::Catalog next = catalog().data();
      AdoptEntries(desk_.EntriesToAdopt(), next);
      if (!adopter_->unsaved().empty()) SaveInstances(adopter_->unsaved(), policy_, catalog(), next);
      for (pb::Catalog::Host& host : *next.mutable_hosts()) {
        if (adopter_->silences().contains(host.name()))
          host.set_silent_since_us(adopter_->silences().at(host.name()));
      }
      if (next.DebugString() != catalog().data().DebugString())
        desk_.SetCatalog(Catalog(NextVersion(catalog().data(), next)));
    }
  }
  void FailOver() {
    adopter_ = std::make_unique<Adopter>(catalog(), now_);
    is_new_term_ = true;
  }
  void Apply(const std::string& file, const std::vector<Bequest>& bequests = {}) {
    const pb::Catalog next = MergeCatalog(catalog().data(), FromText<pb::Catalog>(file));
    pb::StoredSettings stored;
    *stored.mutable_settings()->mutable_policy() = policy_;
    Bequeath(catalog().data(), next, bequests, stored);
    policy_ = stored.settings().policy();
    desk_.SetCatalog(Catalog(next));
    Pass(kMinute);
  }
  void Choose(const std::string& name, uint32_t ppm) {
    pb::SettingsChange change;
    (*change.mutable_budget_ppm())[name] = ppm;
    pb::Settings settings;
    *settings.mutable_policy() = policy_;
    ApplyChange(change, Catalog(catalog().data()), settings);
    policy_ = settings.policy();
    Pass(kSecond);
  }
  void RunOnA(const std::string& programs) {
    says_["a"] = R"(settled: true addresses: "10.0.0.1")" + programs;
    Pass(kMinute);
  }
  uint32_t Budget(const std::string& name) const {
    return ripplemap::BudgetOf(policy_, catalog(), catalog().FindService(name));
  }
  // What the leader's plan lets the host's agent hold of the service.
  uint32_t BudgetOn(HostId host, ServiceId service) const {
    const Catalog now = catalog();
    pb::HostPlan plan;
    plan.set_host(host);
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(service);
    instance.set_budget_ppm(kFullBudgetPpm);
    PlanLimits(now, policy_, {}).Apply(plan);
    return instance.budget_ppm();
  }
  bool SparesA() const { return Spares(0); }
  // Whether the other host's plan lists this one's address.
  bool Spares(HostId host) const {
    const Catalog now = catalog();
    pb::HostPlan plan;
    plan.set_host(1 - host);
    PlanLimits(now, policy_, {}).Apply(plan);
    return std::ranges::count(UnpackAddresses(plan.spared_clients()), Address::FromV4(0x0a000001 + host)) > 0;
  }
  Catalog catalog() const { return *desk_.catalog(); }
  std::set<std::string> On(HostId host) const {
    const Catalog now = catalog();
    std::set<std::string> names;
    for (const ServiceId id : now.ServicesOn(host)) names.insert(now.service(id).name());
    return names;
  }
  pb::Workload Service(const std::string& name) const {
    return *catalog().WorkloadOf(catalog().FindService(name));
  }

  Micros now_ = 100 * kDay;
  pb::Policy policy_;
  std::map<std::string, std::string> says_ = {
      {"a", R"(settled: true addresses: "10.0.0.1")" + Unit("web", 80) + Unit("db", 5432)},
      {"b", R"(settled: true addresses: "10.0.0.2")" + Unit("web", 80)}};
  LeaseDesk desk_{LeaseBook(), [this] { return now_; }};
  std::unique_ptr<Adopter> adopter_ = std::make_unique<Adopter>(catalog(), now_);
  bool is_new_term_ = true;
};

}  // namespace ripplemap::controller
