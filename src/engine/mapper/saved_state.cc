#include "engine/mapper/saved_state.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/seen/old_traffic.h"
#include "engine/span/claim_key.h"
#include "engine/span/host_span.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr uint32_t kStateFormat = 4;
constexpr uint32_t kWaitRules = 4;
constexpr uint32_t kDedicationRules = 1;

std::string ChecksumOf(std::string_view bytes) {
  XXH64_canonical_t sum;
  XXH64_canonicalFromHash(&sum, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(sum.digest), std::end(sum.digest)};
}

// Its owner is unknown, and it is remembered for a day from now.
pb::MapperState::Flow::What& AddFlow(ServiceId service, pb::MapperState::Host& host) {
  pb::MapperState::Flow& flow = *host.add_flows();
  flow.mutable_what()->set_service(service);
  flow.mutable_rate()->set_requests(1);
  return *flow.mutable_what();
}

void CarryOver(const pb::MapperStateFormat1::Other& other, pb::MapperState::Host& host,
               pb::MapperState& state) {
  const auto& what = other.what();
  const Address address = Address::Parse(what.peer_address()).value_or(Address());
  const std::string bytes(address.bytes.begin(), address.bytes.end());
  const bool udp = what.kind() == static_cast<uint32_t>(OtherTraffic::Kind::kUdp);
  if (!what.inbound()) {
    auto& flow = AddFlow(what.service(), host);
    flow.set_udp(udp);
    if (what.service() != kNoService) return;
    flow.set_address(bytes);
    flow.set_port(what.server_port());
  } else if (what.service() != kNoService && what.peer() == kNoHost && address != Address()) {
    pb::MapperState::OutsideClient& client = *state.add_outside_clients();
    client.set_service(what.service());
    client.set_udp(udp);
    client.set_address(bytes);
    client.set_requests_per_s(other.rate().per_s());
    client.set_last_seen(other.rate().last_seen());
  }
}

void CarryOver(const pb::MapperStateFormat1& old, pb::MapperState& state) {
  Micros saved_at = 0;
  for (const auto& old_host : old.hosts()) {
    pb::MapperState::Host& host = *state.add_hosts();
    host.set_last_span(old_host.last_span());
    host.set_summarized(old_host.summarized());
    host.set_tick_us(old_host.tick_us());
    saved_at = std::max(saved_at, old_host.summarized());
    for (const auto& flow : old_host.flows()) AddFlow(flow.service_and_server() >> 32, host);
    for (const auto& other : old_host.other()) CarryOver(other, host, state);
  }
  for (const auto& old_claim : old.claims()) {
    const auto* name = std::ranges::find(kClaimKindNames, old_claim.edge().kind());
    if (name == kClaimKindNames.end())
      throw Error("saved evidence: \"{}\" is no kind of edge", old_claim.edge().kind());
    pb::MapperState::Claim& claim = *state.add_claims();
    claim.set_key(ClaimOf(old_claim.from_and_to() >> 32,
                          static_cast<ClaimKind>(name - kClaimKindNames.begin()),
                          static_cast<ServiceId>(old_claim.from_and_to())));
    *claim.mutable_edge() = old_claim.edge();
    if (old_claim.has_removal()) *claim.mutable_removal() = old_claim.removal();
    claim.set_last_seen(std::max(saved_at, InstantOf(old_claim.edge().last_confirmed())));
  }
}

// Formats 1 and 2 were written under rules that let false claims through. So their open tests are dropped,
// and every claim is due to be tested again.
void DoubtClaims(pb::MapperState& state) {
  state.clear_questions();
  for (pb::MapperState::Claim& claim : *state.mutable_claims()) {
    claim.set_retest_due(true);
    claim.set_doubted(true);
  }
}

// Up to format 3, timing could name the caller where the kernel didn't. Nothing stored says which claims it
// named, so every call is in doubt until its caller's own process is known to make it. Open tests are kept
// where that is known already.
void DoubtCallers(pb::MapperState& state) {
  absl::flat_hash_set<ClaimKey> own;
  for (const pb::MapperState::Host& host : state.hosts()) {
    for (const pb::MapperState::Row& row : host.rows()) {
      const auto& what = row.what();
      if (!what.inbound() && what.service() != kNoService && what.owner().services_size() == 1)
        own.insert(ClaimOf(what.owner().services(0), ClaimKind::kCalls, what.service()));
    }
  }
  auto& questions = *state.mutable_questions();
  const auto rests_on_timing = [&](const pb::MapperState::Question& question) {
    return !own.contains(WithKind(question.claim(), ClaimKind::kCalls));
  };
  questions.erase(std::remove_if(questions.begin(), questions.end(), rests_on_timing), questions.end());
  for (pb::MapperState::Claim& claim : *state.mutable_claims()) {
    if (KindOf(claim.key()) == ClaimKind::kCalls && !own.contains(claim.key())) claim.set_doubted(true);
  }
}

void DropQuestions(ClaimKind kind, pb::MapperState& state) {
  auto& questions = *state.mutable_questions();
  const auto is_of_kind = [kind](const auto& question) { return KindOf(question.claim()) == kind; };
  questions.erase(std::remove_if(questions.begin(), questions.end(), is_of_kind), questions.end());
}

void MakeStale(pb::MapperState::Claim& claim) {
  if (claim.has_removal()) return;
  claim.set_retest_due(true);
  claim.set_doubted(true);
  claim.set_doubted_at(std::max(claim.doubted_at(), claim.last_seen()));
  claim.mutable_edge()->set_stale(true);
}

// Up to release 0.4.0, any message or a connection's end could pass for an answer, and a chain's upper steps
// had no test of their own. In 0.5.0, one connection's evidence showed the answers of others. In 0.6.0,
// a hint, an acknowledged push or a standby's loop passed for an answer, and true steps made false chains.
void DoubtWaits(pb::MapperState& state) {
  DropQuestions(ClaimKind::kWaits, state);
  for (pb::MapperState::Claim& claim : *state.mutable_claims()) {
    if (KindOf(claim.key()) == ClaimKind::kWaits) MakeStale(claim);
  }
  if (state.has_depends()) std::ranges::for_each(*state.mutable_depends()->mutable_claims(), MakeStale);
}

// Up to release 0.6.0, a declaration made calls of evidence from before it, and most shards missed what
// contradicted it. And a swap missed the rest of an answer whose first part the client had acknowledged.
void DoubtDrivesAndTheirCalls(pb::MapperState& state) {
  DropQuestions(ClaimKind::kDrives, state);
  for (pb::MapperState::Claim& claim : *state.mutable_claims()) {
    if (claim.edge().has_grounds() || KindOf(claim.key()) == ClaimKind::kDrives) MakeStale(claim);
  }
}

void DecodeState(std::string_view saved, const Catalog& catalog, pb::MapperState& state) {
  const std::string_view checksum =
      saved.substr(saved.size() - std::min(saved.size(), sizeof(XXH64_canonical_t)));
  saved.remove_suffix(checksum.size());
  const auto parse = [&](google::protobuf::Message& message) {
    if (!message.ParseFromArray(saved.data(), static_cast<int>(saved.size())))
      throw Error("saved evidence is damaged");
  };
  if (checksum != ChecksumOf(saved)) throw Error("saved evidence is damaged");
  parse(state);
  if (state.format() == 0 || state.format() > kStateFormat)
    throw Error("saved evidence is in format {}, and this version reads 1 to {}", state.format(),
                kStateFormat);
  if (state.format() == 1) {
    pb::MapperStateFormat1 old;
    parse(old);
    CarryOver(old, state);
  }
  if (state.services() > catalog.service_count() ||
      static_cast<size_t>(state.hosts_size()) > catalog.host_count())
    throw Error("saved evidence was made with a newer catalog than version {}", catalog.data().version());
  if (state.format() <= 3) ConvertOldTraffic(catalog, state);
  if (state.format() <= 2) DoubtClaims(state);
  if (state.format() <= 3) DoubtCallers(state);
  if (state.wait_rules() < kWaitRules) DoubtWaits(state);
  if (state.dedication_rules() < kDedicationRules) DoubtDrivesAndTheirCalls(state);
}

}  // namespace

bool HasTodaysRules(const pb::MapperState& state) {
  return state.wait_rules() == kWaitRules && state.dedication_rules() == kDedicationRules;
}

std::string EncodeState(pb::MapperState& state, const Catalog& catalog) {
  state.set_format(kStateFormat);
  state.set_wait_rules(kWaitRules);
  state.set_dedication_rules(kDedicationRules);
  state.set_services(static_cast<uint32_t>(catalog.service_count()));
  std::string bytes = state.SerializeAsString();
  return bytes += ChecksumOf(bytes);
}

std::vector<pb::MapperState*> DecodeStates(std::span<const std::string_view> saved, const Catalog& catalog,
                                           google::protobuf::Arena& arena) {
  std::vector<pb::MapperState*> states;
  for (const std::string_view bytes : saved) {
    auto* next = google::protobuf::Arena::CreateMessage<pb::MapperState>(&arena);
    DecodeState(bytes, catalog, *next);
    if (!next->only_changes()) {
      states.push_back(next);
      continue;
    }
    if (states.empty()) throw Error("saved evidence lacks the state that its changes follow");
    pb::MapperState& state = *states.back();
    state.mutable_claims()->MergeFrom(next->claims());
    *state.mutable_tests_opened() = next->tests_opened();
    state.mutable_depends()->MergeFrom(next->depends());
    *state.mutable_policy() = next->policy();
    state.mutable_sightings()->MergeFrom(next->sightings());
    state.mutable_sources()->MergeFrom(next->sources());
    state.mutable_doubts()->MergeFrom(next->doubts());
  }
  return states;
}

}  // namespace ripplemap
