#include "clients/collector/site_client.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <set>
#include <utility>
#include "clients/collector/overrun_book.h"

#include "clients/collector/fleet.h"
#include "formats/records/codec.h"
#include "formats/records/thinned.h"
#include "plumbing/base/error.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

using Stub = pb::Collector::Stub;

pb::ReplyTrialsRequest RequestFor(const Catalog& catalog, SpanId span, std::span<const HostId> clients) {
  pb::ReplyTrialsRequest request;
  request.set_span(span);
  std::set<Address> addresses;
  for (const HostId client : clients) {
    request.add_hosts(catalog.host(client).name());
    for (const Address& address : catalog.ClientAddresses(client, client)) addresses.insert(address);
  }
  for (const Address& address : addresses)
    request.mutable_addresses()->append(address.bytes.begin(), address.bytes.end());
  return request;
}

// Nothing if any is damaged, since which table a trial is in can depend on its coin.
std::optional<std::vector<ReplyRecord>> RepliesOf(const pb::ReplyTrials::Server& server, SpanId span) {
  std::vector<ReplyRecord> replies;
  try {
    for (const pb::ReplyTrials::Table& table : server.tables()) {
      if (table.count() > kMaxBatchRecords) throw Error("a table is longer than a batch");
      std::ranges::copy(DecodeReplyTrials({.bytes = table.rows(), .count = table.count(), .span = span}),
                        std::back_inserter(replies));
    }
  } catch (const Error& error) {
    LogWarning("reply trials can't be decoded", {{"host", server.host()}, {"cause", error.what()}});
    return std::nullopt;
  }
  return replies;
}

void DecodeInto(const Fleet::Fetched& piece, Batch (*decode)(std::string_view), std::vector<Batch>& batches) {
  if (!piece.failure.empty()) throw Error("{}", piece.failure);
  for (const auto& [index, bytes] : piece.batches) batches.push_back(decode(bytes));
}

std::vector<const PieceCopies*> PiecesFor(const WantedSpan& wanted, const HostSpanCopies& copies) {
  if (wanted.recorded) return copies.recorded(*wanted.recorded);
  if (copies.state() != SpanState::kComplete) return {};
  return {copies.flows()};
}

HostSpan Resolve(const Catalog& catalog, const WantedSpan& wanted, SpanId span,
                 std::span<const Fleet::Fetched> pieces) {
  const std::string& name = catalog.host(wanted.host).name();
  if (!wanted.recorded && pieces.empty()) throw Error("span {} of {} is incomplete", span, name);
  std::vector<Batch> batches;
  for (const Fleet::Fetched& piece : pieces) DecodeInto(piece, DecodeForAnalysis, batches);
  if (!wanted.recorded && std::ranges::any_of(batches, IsThinned))
    throw MessagesExpired("the messages of span {} of {} have expired", span, name);
  return ResolveHostSpan(catalog, wanted.host, span, batches);
}

// Takes one sound copy of each piece's trials, in an order that doesn't depend on who answered. Returns
// whether all the collectors answered, and soundly.
bool TakeTrials(const Catalog& catalog, SpanId span, std::span<const Fleet::Answer<pb::ReplyTrials>> answers,
                TrialsByHost& trials) {
  bool sound = true;
  std::vector<std::pair<std::pair<HostId, uint64_t>, const pb::ReplyTrials::Server*>> copies;
  for (const auto& answer : answers) {
    sound &= answer.status.ok();
    if (!answer.status.ok()) continue;
    for (const pb::ReplyTrials::Server& server : answer.reply.servers()) {
      const HostId host = catalog.FindHost(server.host());
      if (host != kNoHost) copies.push_back({{host, server.boot()}, &server});
    }
  }
  std::ranges::stable_sort(copies, {}, [](const auto& copy) { return copy.first; });
  std::pair<HostId, uint64_t> taken = {kNoHost, 0};
  for (const auto& [piece, copy] : copies) {
    if (piece == taken) continue;
    const std::optional<std::vector<ReplyRecord>> replies = RepliesOf(*copy, span);
    sound &= replies.has_value();
    if (!replies) continue;
    ResolveReplies(catalog, piece.first, span, static_cast<Sensor>(copy->sensor()), *replies, trials);
    taken = piece;
  }
  return sound;
}

pb::ListRequest RequestToList(SpanId first, SpanId end,
                              const std::optional<std::vector<std::string>>& hosts) {
  pb::ListRequest request;
  request.set_first_span(first);
  request.set_end_span(end);
  if (hosts) request.mutable_only()->mutable_names()->Assign(hosts->begin(), hosts->end());
  return request;
}

// A collector whose clock was unknown has taken the plans as stale, so they are sent once more.
template <typename Request>
auto AskWithDeadlines(Fleet& fleet, Fleet::Method<Request, pb::PlanPushReply> method, Request request,
                      Micros made_at) {
  for (bool first = true;; first = false) {
    const auto deadlines = fleet.clocks().Translate(made_at + request.fresh_for_us());
    request.mutable_deadlines()->Assign(deadlines.begin(), deadlines.end());
    auto answers = fleet.AskAll(method, request);
    bool news = false;
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i].status.ok()) news |= fleet.clocks().Note(i, answers[i].reply.now(), answers[i].received);
    }
    if (!first || !news) return answers;
  }
}

}  // namespace

size_t CountMachines(std::span<const CollectorStatus> site,
                     const std::function<bool(const CollectorStatus&)>& counts) {
  std::vector<NodePlace> places;
  for (const CollectorStatus& collector : site) places.push_back(collector.place);
  const std::vector<size_t> numbers = NumberMachines(places);
  std::set<size_t> machines;
  for (size_t i = 0; i < site.size(); ++i) {
    if (counts(site[i])) machines.insert(numbers[i]);
  }
  return machines.size();
}

bool MayLackBatches(std::span<const CollectorStatus> site, const std::set<std::string>& absent) {
  return CountMachines(site, [&](const CollectorStatus& one) { return absent.contains(one.name); }) > 1;
}

SiteClient::SiteClient(CollectorSet collectors) : fleet_(std::make_unique<Fleet>(std::move(collectors))) {}

SiteClient::~SiteClient() = default;

Listing SiteClient::List(SpanId first, SpanId end, const std::optional<std::vector<std::string>>& hosts) {
  return List(RequestToList(first, end, hosts));
}

Listing SiteClient::ListPromptly(SpanId first, SpanId end, const std::vector<std::string>& hosts) {
  const pb::ListRequest request = RequestToList(first, end, hosts);
  Listing listing = List(request, /*promptly=*/true);
  // The slow one may have the only copy of what another has lost.
  return listing.may_lack_batches && listing.unreachable.size() == 1 ? List(request) : listing;
}

Listing SiteClient::ListChanges(Micros within) {
  pb::ListRequest request;
  request.mutable_only();
  request.set_changed_within_us(within);
  return List(request);
}

Listing SiteClient::List(const pb::ListRequest& request, bool promptly) {
  const auto answers =
      fleet_->AskAll(&Stub::AsyncList, request, promptly ? Fleet::Wait::kForAllButOne : Fleet::Wait::kForAll);
  Listing listing;
  std::vector<CollectorStatus> site(answers.size());
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].status.ok()) fleet_->NoteThinnedEnd(i, answers[i].reply.thinned_end_span());
    site[i].name = fleet_->name(i);
    site[i].place.machine = fleet_->machine(i);
    if (!answers[i].status.ok()) {
      listing.unreachable.push_back(fleet_->name(i));
      continue;
    }
    if (!answers[i].reply.caught_up()) listing.catching_up.push_back(fleet_->name(i));
    listing.Merge(i, answers[i].reply);
  }
  if (listing.unreachable.size() == answers.size()) {
    if (answers.empty()) throw Error("the site has no collectors");
    throw Error("no collector answers; {}: {}", fleet_->name(0), answers[0].status.error_message());
  }
  listing.may_lack_batches = MayLackBatches(site, listing.Absent());
  std::set<std::string> awaited(listing.unreachable.begin(), listing.unreachable.end());
  for (const std::string& name : listing.written_off) awaited.erase(name);
  listing.worth_waiting = MayLackBatches(site, awaited);
  return listing;
}

std::vector<Batch> SiteClient::ReadPiece(const PieceCopies& piece) {
  std::vector<Batch> batches;
  DecodeInto(fleet_->Fetch(std::array{&piece}).front(), DecodeBatch, batches);
  return batches;
}

std::vector<FetchedSpan> SiteClient::Fetch(const Listing& listing, const Catalog& catalog, SpanId span,
                                           std::span<const WantedSpan> wanted) {
  std::vector<const PieceCopies*> pieces;
  std::vector<ptrdiff_t> ends;
  for (const WantedSpan& one : wanted) {
    const HostSpanCopies& copies = listing.host_spans.at({span, catalog.host(one.host).name()});
    std::ranges::copy(PiecesFor(one, copies), std::back_inserter(pieces));
    ends.push_back(std::ssize(pieces));
  }
  std::vector<Fleet::Fetched> fetched = fleet_->Fetch(pieces);
  const auto all = std::make_move_iterator(fetched.begin());
  std::vector<FetchedSpan> spans;
  for (size_t i = 0; i < wanted.size(); ++i) {
    spans.emplace_back(
        [one = wanted[i], span, own = std::vector(all + (i == 0 ? 0 : ends[i - 1]), all + ends[i])](
            const Catalog& names) { return Resolve(names, one, span, own); });
  }
  return spans;
}

TrialsByHost SiteClient::ReadReplyTrials(const Catalog& catalog, SpanId span,
                                         std::span<const HostId> clients) {
  pb::ReplyTrialsRequest request = RequestFor(catalog, span, clients);
  for (request.set_without_copies(true);; request.set_without_copies(false)) {
    const auto answers = fleet_->AskAll(&Stub::AsyncReadReplyTrials, request, Fleet::Wait::kForAllButOne);
    TrialsByHost trials;
    if (TakeTrials(catalog, span, answers, trials) || !request.without_copies()) return trials;
  }
}

int SiteClient::PushPlans(const pb::PlanPush& push, Micros made_at) {
  int accepted = 0;
  for (const auto& answer : AskWithDeadlines(*fleet_, &Stub::AsyncPushPlans, push, made_at)) {
    if (!answer.status.ok()) continue;
    if (answer.reply.fence() > push.fence()) {
      throw Error("plans refused: fencing number {} has been replaced by {}", push.fence(),
                  answer.reply.fence());
    }
    accepted += answer.reply.accepted();
  }
  return accepted;
}

bool SiteClient::RenewPlans(const pb::PlanRenewal& renewal, Micros made_at) {
  auto answers = AskWithDeadlines(*fleet_, &Stub::AsyncRenewPlans, renewal, made_at);
  std::erase_if(answers, [](const auto& answer) { return !answer.status.ok(); });
  return !answers.empty() &&
         std::ranges::all_of(answers, [](const auto& answer) { return answer.reply.accepted(); });
}

std::vector<pb::AgentState> SiteClient::Agents(OverrunBook* overruns) {
  std::map<std::string, pb::AgentState> latest;
  for (const auto& answer : fleet_->AskAll(&Stub::AsyncGetAgents, pb::AgentsRequest())) {
    if (overruns != nullptr) overruns->Learn(answer.reply.overruns());
    for (const pb::AgentState& agent : answer.reply.agents()) {
      pb::AgentState& known = latest.try_emplace(agent.host(), agent).first->second;
      if (agent.silent_for_us() < known.silent_for_us()) known = agent;
    }
  }
  std::vector<pb::AgentState> agents;
  for (auto& [host, agent] : latest) agents.push_back(std::move(agent));
  return agents;
}

std::vector<CollectorStatus> SiteClient::Collectors(const pb::StateRequest& request) {
  std::vector<CollectorStatus> statuses;
  for (auto& answer : fleet_->AskAll(&Stub::AsyncGetState, request)) {
    std::string error = answer.status.error_message();
    if (!answer.status.ok() && error.empty()) error = "the call failed";
    NodePlace place{.machine = fleet_->machine(statuses.size()),
                    .kernel = answer.reply.one_machine() ? "" : answer.reply.kernel()};
    statuses.push_back({.name = fleet_->name(statuses.size()),
                        .error = std::move(error),
                        .state = std::move(answer.reply),
                        .place = std::move(place)});
  }
  return statuses;
}

}  // namespace ripplemap
