#include "questions/perimeter/in_force.h"

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/request_scope.h"
#include "questions/perimeter/compare_nftables.h"
#include "questions/perimeter/network_policy.h"
#include "questions/perimeter/nft_listing.h"
#include "questions/perimeter/nftables_reader.h"
#include "questions/perimeter/policy_reader.h"
#include "questions/perimeter/rule_names.h"

namespace ripplemap::perimeter {
namespace {

using Policies = std::vector<Policy>;

// What the policies allow all the pods of `subject`. Nothing if none selects them, which leaves them open.
std::optional<std::vector<Grant>> GrantsFor(const Policies& policies, const Policy& subject) {
  std::optional<std::vector<Grant>> grants;
  for (const Policy& policy : policies) {
    RequestScope::Check();
    if (policy.egress != subject.egress || !policy.target.Include(subject.target)) continue;
    if (!grants) grants.emplace();
    std::ranges::copy(policy.grants, std::back_inserter(*grants));
  }
  return grants;
}

// Lists what `grant` allows and `others` don't. A peer that they allow on another port is named with this
// one.
void ListGains(const Grant& grant, const std::vector<Grant>& others, const Changes::Subject& subject,
               Changes& changes) {
  const std::string where = ", on " + grant.ports.ToString();
  AddressSet gained = grant.addresses;
  AddressSet strangers = grant.addresses;
  for (const Grant& other : others) {
    strangers = strangers.Without(other.addresses);
    if (other.ports.Include(grant.ports)) gained = gained.Without(other.addresses);
  }
  changes.Add(subject, strangers);
  changes.Add(subject, gained.Without(strangers), where);
  for (const Pods& pods : grant.pods) {
    const auto admits = [&](const Grant& other) {
      RequestScope::Check();
      return std::ranges::any_of(other.pods, [&](const Pods& peer) { return peer.Include(pods); });
    };
    if (std::ranges::any_of(
            others, [&](const Grant& other) { return other.ports.Include(grant.ports) && admits(other); }))
      continue;
    changes.Add(subject, pods.ToString() + (std::ranges::any_of(others, admits) ? where : ""));
  }
}

void ListGains(const Policies& wider, const Policies& narrower, bool dropped, Changes& changes) {
  for (const Policies* policies : {&wider, &narrower}) {
    for (const Policy& policy : *policies) {
      const Changes::Subject subject = {dropped, policy.egress, policy.service};
      const auto grants = GrantsFor(wider, policy);
      if (!grants) {
        changes.Add(subject, kEveryoneElse);
        continue;
      }
      const std::vector<Grant> others = GrantsFor(narrower, policy).value_or(std::vector<Grant>());
      for (const Grant& grant : *grants) ListGains(grant, others, subject, changes);
    }
  }
}

template <typename Read>
auto ReadInForce(Read read) {
  try {
    return read();
  } catch (const Error& error) {
    throw Error("the rules in force: {}", error.what());
  }
}

// A name in a comment may hold either word, so only the start of a line counts.
bool IsNftables(const std::string& text) {
  return text.starts_with("table ") || text.find("\ntable ") != std::string::npos ||
         text.find("apiVersion") == std::string::npos;
}

void CompareTables(const Perimeter& perimeter, const std::string& in_force, const std::string& name,
                   Changes& changes, pb::Perimeter& answer) {
  perimeter.RequireCatalog();
  nft::Coverage coverage(perimeter);
  for (const Ruleset& before : ReadInForce([&] { return ReadNftables(in_force, name); })) {
    if (before.LacksElements())
      throw Error("the rules in force: their sets have no elements; list them without nft's -t or --terse");
    const HostId host = ReadInForce([&] { return coverage.Add(before.host()); });
    const Ruleset after = host == kNoHost
                              ? ModelOf(perimeter)
                              : ReadNftables(WriteNftables(perimeter, {name, host}), name).front();
    CompareNftables(perimeter.graph().catalog(), before, after, host, changes);
  }
  coverage.Warn("NOT COMPARED: there is no listing of the rules in force", answer);
}

void ComparePolicies(const Perimeter& perimeter, const std::string& in_force, const std::string& name,
                     const std::string& pod_label, Changes& changes, pb::Perimeter& answer) {
  const Policies before = ReadInForce([&] { return ReadPolicies(in_force, name); });
  if (before.empty()) {
    throw Error(
        "the rules in force have no policy of the perimeter {:?}; if they have another name, pass --name",
        name);
  }
  const NetworkPolicies policies(perimeter.graph(), perimeter.request(), pod_label);
  const Policies after = ReadPolicies(policies.Documents(name), name, before);
  ListGains(after, before, /*dropped=*/false, changes);
  ListGains(before, after, /*dropped=*/true, changes);
  answer = policies.verdicts().Answer();
}

}  // namespace

void CompareRules(const Perimeter& perimeter, const std::string& in_force, const std::string& name,
                  const std::string& pod_label, pb::Perimeter& answer) {
  CheckRuleName(name);
  Changes changes(perimeter.graph().catalog());
  if (IsNftables(in_force)) {
    CompareTables(perimeter, in_force, name, changes, answer);
  } else {
    ComparePolicies(perimeter, in_force, name, pod_label, changes, answer);
  }
  *answer.mutable_comparison() = changes.Finish();
}

}  // namespace ripplemap::perimeter
