#include "questions/query/graph.h"

#include <google/protobuf/util/message_differencer.h>

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <iterator>

#include "engine/catalog/renamings.h"
#include "engine/catalog/transport.h"
#include "questions/query/call_path.h"
#include "questions/query/declared.h"
#include "questions/query/implied_waits.h"
#include "questions/query/names.h"
#include "questions/query/observed_catalog.h"
#include "questions/query/step_rates.h"
#include "questions/source/map_summary.h"
#include "questions/source/side_by_side.h"

namespace ripplemap::query {
namespace {

constexpr size_t kAbsent = SIZE_MAX;
constexpr size_t kEntriesAtOnce = 8192;
constexpr size_t kServicesAtOnce = 1024;
constexpr size_t kPiecesOfCallers = 8;
constexpr double kEntryShare = 0.1;
// A service's own rate and its callers' are each good to a tenth.
constexpr double kRatesMayDiffer = 1.2;

Kind KindOf(const pb::Edge& edge) {
  if (edge.kind() == "calls") return Kind::kCalls;
  if (edge.kind() == "depends") return Kind::kDepends;
  if (edge.kind() == "drives") return Kind::kDrives;
  return edge.kind() == "reaches" ? Kind::kReaches : Kind::kPrecedes;
}

// In 10/8, 172.16/12, 192.168/16, 100.64/10 or fc00::/7.
bool IsPrivate(const Address& address) {
  if (!address.IsV4()) return address.bytes[0] >> 1 == 0x7e;
  const uint32_t bits = address.ToV4();
  return bits >> 24 == 0x0a || bits >> 20 == 0xac1 || bits >> 16 == 0xc0a8 || bits >> 22 == 0x191;
}

// That another host has a container at the address doesn't show where the caller's calls go.
bool MayFloat(const Catalog& catalog, const Address& server, HostId caller) {
  const HostId listed = catalog.FindHost(server);
  return IsPrivate(server) &&
         (listed == kNoHost || (caller != kNoHost && caller != listed && catalog.IsContainers(server)));
}

std::optional<Destination> SocketAt(const std::string& address, uint32_t port, bool udp) {
  const std::optional<Address> parsed = Address::Parse(address);
  return parsed ? std::optional(Destination{*parsed, static_cast<uint16_t>(port), udp}) : std::nullopt;
}

std::optional<Destination> SocketCalled(const Channel& channel) {
  const pb::Unexplained& traffic = *channel.traffic;
  return SocketAt(traffic.server_address(), traffic.port(), IsUdp(traffic.transport()));
}

ServiceId ServiceCalled(const Catalog& catalog, const Channel& channel) {
  const std::optional<Destination> socket = SocketCalled(channel);
  return socket ? catalog.FindServer(channel.host, *socket).service : kNoService;
}

std::vector<bool> HostsNamed(const Catalog& catalog, const auto& names) {
  std::vector<bool> named(catalog.host_count());
  for (const std::string& name : names) {
    if (const HostId host = catalog.FindHost(name); host != kNoHost) named[host] = true;
  }
  return named;
}

bool HasCatalogOf(const Graph* graph, const pb::Map& map) {
  return graph != nullptr && &graph->map().catalog() == &map.catalog() &&
         std::ranges::equal(graph->map().unlisted_listeners(), map.unlisted_listeners(),
                            google::protobuf::util::MessageDifferencer::Equals);
}

// The place of each rate if the highest come first, and equal ones keep their order. Published rates have two
// digits, so few differ, and counting beats sorting.
std::vector<uint32_t> PlacesByRate(std::span<const double> rates) {
  absl::flat_hash_map<double, uint32_t> next;
  for (const double rate : rates) ++next[rate];
  std::vector<double> distinct;
  for (const auto& [rate, count] : next) distinct.push_back(rate);
  std::ranges::sort(distinct, std::greater<>());
  uint32_t taken = 0;
  for (const double rate : distinct) taken += std::exchange(next[rate], taken);
  std::vector<uint32_t> places(rates.size());
  std::ranges::transform(rates, places.begin(), [&](double rate) { return next[rate]++; });
  return places;
}

// Faulting in small pages took a fifth of the time that only one core can work on a large index.
void ResizeInHugePages(size_t count, std::vector<Channel>& channels) {
  constexpr size_t kHugePage = size_t{2} << 20;
  channels.reserve(count);
  void* begin = channels.data();
  size_t bytes = count * sizeof(Channel);
  if (std::align(kHugePage, kHugePage, begin, bytes) != nullptr)
    madvise(begin, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
  channels.resize(count);
}

}  // namespace

Graph::Graph(std::shared_ptr<const pb::Map> map, const Graph* earlier)
    : map_(std::move(map)),
      catalog_(HasCatalogOf(earlier, *map_) ? earlier->catalog_ : Catalog(ObservedCatalog(*map_))) {
  nodes_.reserve(catalog_.service_count());
  by_name_.reserve(catalog_.service_count());
  for (const pb::Catalog::Service& service : map_->catalog().services()) {
    const auto id = static_cast<ServiceId>(nodes_.size());
    nodes_.push_back({&service});
    if (service.retired() && catalog_.FindService(service.name()) != kNoService) continue;
    if (!HeirsOf(catalog_, id).empty()) former_.emplace(service.name(), id);
    if (IsGone(catalog_, id)) {
      retired_.insert(service.name());
    } else {
      by_name_.emplace(service.name(), id);
    }
  }
  IndexEdges();
  IndexDeclared();
  const auto intern_ends = [this](const auto& pairs) {
    for (const auto& pair : pairs) {
      Intern(pair.from());
      Intern(pair.to());
    }
  };
  intern_ends(map_->unresolved());
  intern_ends(map_->removed());
  for (const pb::Untested& untested : map_->untested()) {
    if (const ServiceId id = Intern(untested.service()); id != kNoService) nodes_[id].untested = true;
  }
  IndexUnexplained();
  // Every name now has its node, and each of these writes to fields of its own.
  const auto list_channels = [this] {
    for (const Channel& channel : unexplained_) {
      if (channel.to != kNoService) nodes_[channel.to].unexplained.push_back(&channel);
    }
  };
  const auto read_rates = [this] {
    for (const auto& [name, rate] : map_->requests_per_s()) {
      if (const ServiceId id = Find(name); id != kNoService && rate > 0)
        nodes_[id].requests_range = nodes_[id].requests_per_s = Interval::Exactly(rate);
    }
    for (const auto& [name, range] : map_->request_ranges()) {
      if (const ServiceId id = Find(name); id != kNoService) nodes_[id].requests_range = IntervalIn(range);
    }
  };
  const auto read_hosts = [this] {
    unheard_ = HostsNamed(catalog_, map_->unheard_hosts());
    silent_ = HostsNamed(catalog_, map_->silent_hosts());
    watched_ = HostsNamed(catalog_, map_->watched_hosts());
    partly_watched_ = HostsNamed(catalog_, map_->partly_watched_hosts());
    sees_unix_ = HostsNamed(catalog_, map_->unix_hosts());
  };
  SideBySide(
      nodes_.size() > kServicesAtOnce,
      {list_channels, read_rates, read_hosts, [this] { IndexTraces(); }, [this] { IndexCeilings(); },
       [this] { IndexUnlisted(); }, [&] { SortNames(HasCatalogOf(earlier, *map_) ? earlier : nullptr); }});
  IndexSteps();
  MarkCallbacks();
  MarkImpliedWaits();
  MarkOptionalLeaps();
}

void Graph::SortNames(const Graph* earlier) {
  const auto name_of = [this](ServiceId id) -> const std::string& { return name(id); };
  const size_t known = earlier == nullptr ? 0 : catalog_.service_count();
  if (earlier != nullptr) {
    label_keys_ = earlier->label_keys_;
    std::ranges::copy_if(earlier->services_, std::back_inserter(services_),
                         [&](ServiceId id) { return id < known; });
  }
  const size_t sorted = services_.size();
  absl::flat_hash_set<std::string_view> keys;
  for (const auto& [name, id] : by_name_) {
    if (id < known) continue;
    services_.push_back(id);
    for (const auto& [key, value] : entry(id).labels()) keys.insert(key);
  }
  std::ranges::sort(services_.begin() + sorted, services_.end(), {}, name_of);
  std::ranges::inplace_merge(services_, services_.begin() + sorted, {}, name_of);
  for (const std::string_view key : keys) label_keys_.emplace_back(key);
  std::ranges::sort(label_keys_);
}

void Graph::IndexEdges() {
  std::vector<std::pair<ServiceId, Arc>> arcs(map_->edges_size());
  ForEachInPieces(arcs.size(), kEntriesAtOnce, [&](size_t i) {
    const pb::Edge& edge = map_->edges(static_cast<int>(i));
    arcs[i] = {Find(edge.from()), {Find(edge.to()), KindOf(edge), &edge}};
  });
  for (auto& [from, arc] : arcs) {
    if (from == kNoService) from = Intern(arc.edge->from());
    if (arc.other == kNoService) arc.other = Intern(arc.edge->to());
    nodes_[from].outgoing.push_back(arc);
    nodes_[arc.other].incoming.push_back({from, arc.kind, arc.edge});
  }
}

void Graph::IndexDeclared() {
  const auto present_names = [this](const std::string& name) {
    if (!former_.contains(name)) return std::vector{name};
    std::vector<std::string> names;
    for (const ServiceId heir : HeirsOf(catalog_, former_.at(name))) names.push_back(this->name(heir));
    // A silent host may still have an instance under the former name.
    if (!IsRetired(name)) names.push_back(name);
    return names;
  };
  for (const pb::Catalog::DeclaredCall& written : map_->catalog().declared()) {
    for (const std::string& caller : present_names(written.from())) {
      for (const std::string& callee : present_names(written.to())) {
        pb::Catalog::DeclaredCall& call = *declared_.Add() = written;
        call.set_from(caller);
        call.set_to(callee);
        const auto [from, to] = std::pair(Find(caller), Find(callee));
        if (from != kNoService && to != kNoService && from != to)
          nodes_[to].declared_callers.emplace_back(from, &call);
      }
    }
  }
}

void Graph::NameChannel(Channel& channel) const {
  const pb::Unexplained& traffic = *channel.traffic;
  channel.host = catalog_.FindHost(traffic.host());
  channel.to = traffic.to().empty() ? ServiceCalled(catalog_, channel) : Find(traffic.to());
  channel.from = Find(traffic.from());
  channel.clients.clear();
  if (channel.from != kNoService) return channel.clients.push_back(channel.from);
  for (const std::string& name : traffic.candidates()) {
    if (const ServiceId id = Find(name); id != kNoService) channel.clients.push_back(id);
  }
  const bool program = !traffic.owner().empty() && traffic.candidates().empty();
  if (channel.clients.empty() && channel.host != kNoHost && !program)
    std::ranges::copy(catalog_.ServicesOn(channel.host), std::back_inserter(channel.clients));
}

void Graph::IndexUnexplained() {
  const auto& entries = map_->unexplained();
  std::vector<double> rates(entries.size());
  ForEachInPieces(rates.size(), kEntriesAtOnce,
                  [&](size_t i) { rates[i] = RateOf(entries[static_cast<int>(i)]); });
  const std::vector<uint32_t> places = PlacesByRate(rates);
  ResizeInHugePages(places.size(), unexplained_);
  std::atomic<bool> has_strangers = false;
  const auto index = [&](size_t i) {
    const pb::Unexplained& traffic = entries[static_cast<int>(i)];
    Channel& channel = unexplained_[places[i]];
    channel.traffic = &traffic;
    channel.doubt = DoubtOf(traffic);
    const pb::RateRange* range = traffic.has_requests_range() ? &traffic.requests_range() : nullptr;
    channel.rate = CallRate(rates[i], traffic.few_calls(), range);
    if (traffic.open_connections() > 0 && range != nullptr && !range->has_high()) channel.rate.LeaveOpen();
    NameChannel(channel);
    if ((channel.to == kNoService && !traffic.to().empty()) ||
        (channel.from == kNoService && !traffic.from().empty()))
      has_strangers = true;
  };
  ForEachInPieces(places.size(), kEntriesAtOnce, index);
  if (has_strangers) {
    for (const Channel& channel : unexplained_) {
      if (channel.to == kNoService) Intern(channel.traffic->to());
      if (channel.from == kNoService) Intern(channel.traffic->from());
    }
    ForEachInPieces(places.size(), kEntriesAtOnce, index);
  }
}

void Graph::IndexUnlisted() {
  absl::flat_hash_map<Destination, std::set<ServiceId>> possible;
  for (const pb::UnlistedListener& listener : map_->possible_listeners()) {
    if (const auto socket = SocketAt(listener.address(), listener.port(), listener.udp()))
      possible[*socket].insert(Find(listener.service()));
  }
  for (Channel& channel : unexplained_) {
    if (channel.to != kNoService) continue;
    const std::optional<Destination> server = SocketCalled(channel);
    if (!server && channel.traffic->transport() != kUnix) continue;
    channel.server_host = server ? catalog_.FindHost(server->address, channel.host) : channel.host;
    if (channel.traffic->client_address().empty() && channel.doubt != pb::DIRECTION &&
        !channel.traffic->expected())
      outside_calls_.push_back(&channel);
    if (!server) continue;
    channel.server = server->address;
    const auto services = possible.find(*server);
    channel.to_possible_listener = services != possible.end();
    if (MayFloat(catalog_, server->address, channel.host)) {
      unlisted_by_port_[server->port].push_back(&channel);
    } else if (channel.to_possible_listener) {
      for (const ServiceId id : services->second) public_by_service_[id].push_back(&channel);
    }
  }
}

void Graph::IndexCeilings() {
  for (const pb::GainBound& bound : map_->gain_bounds()) {
    const ServiceId from = Find(bound.from());
    const ServiceId to = Find(bound.to());
    if (from == kNoService || to == kNoService) continue;
    nodes_[from].ceilings_from.push_back({to, &bound});
    nodes_[to].ceilings_into.push_back({from, &bound});
  }
}

void Graph::IndexTraces() {
  for (const pb::Trace& trace : map_->traces()) {
    const ServiceId from = Find(trace.from());
    const ServiceId to = Find(trace.to());
    if (from != kNoService && to != kNoService && from != to)
      nodes_[to].traces_into.emplace_back(from, &trace);
  }
}

void Graph::AddSteps(ServiceId to, std::vector<size_t>& places) {
  Node& node = nodes_[to];
  AddCalls(to, places);
  node.caller_count = node.steps_into.size();
  AddLeaps(node, places);
  AddRates(node);
  for (const Ceiling& ceiling : node.ceilings_into) {
    if (places[ceiling.other] == kAbsent) continue;
    Call& step = node.steps_into[places[ceiling.other]];
    step.no_delay = !step.waits() && !step.traced && RulesOutWait(ceiling.bound, step.rates.share.low);
  }
  for (const auto& [from, trace] : node.traces_into) {
    if (places[from] == kAbsent) continue;
    Call& step = node.steps_into[places[from]];
    // An operator who declares a call as needed may know of a part of it that no agent sees.
    step.no_delay = trace->ignored() && !step.waits() && (step.declared == nullptr || step.optional);
  }
  for (const Call& step : node.steps_into) places[step.other] = kAbsent;
}

void Graph::IndexSteps() {
  InPieces(nodes_.size(), kServicesAtOnce, [this](size_t begin, size_t end) {
    std::vector<size_t> places(nodes_.size(), kAbsent);
    for (ServiceId to = begin; to < end; ++to) AddSteps(to, places);
  });
  // Each piece of the callers picks its own steps out of this short list, which has the calls before the
  // leaps.
  struct Step {
    ServiceId from;
    ServiceId to;
    const Call* call;
  };
  std::array<std::vector<Step>, 2> steps;
  std::vector<uint32_t> counts(nodes_.size());
  for (ServiceId to = 0; to < nodes_.size(); ++to) {
    for (const Call& step : nodes_[to].steps_into) {
      steps[step.leap].push_back({step.other, to, &step});
      ++counts[step.other];
    }
  }
  InPieces(nodes_.size(), std::max(kServicesAtOnce, nodes_.size() / kPiecesOfCallers + 1),
           [&](size_t begin, size_t end) {
             for (ServiceId id = begin; id < end; ++id) nodes_[id].steps_from.reserve(counts[id]);
             for (const bool leaps : {false, true}) {
               for (const Step& step : steps[leaps]) {
                 if (step.from < begin || step.from >= end) continue;
                 nodes_[step.from].steps_from.emplace_back(*step.call).other = step.to;
                 nodes_[step.from].callee_count += !leaps;
               }
             }
           });
}

// An answer that ignores a reply may still wait for the callee, if calls lead from there back to the caller.
void Graph::MarkCallbacks() {
  for (ServiceId to = 0; to < nodes_.size(); ++to) {
    if (std::ranges::none_of(nodes_[to].steps_into, &Call::no_delay)) continue;
    const ServiceSet called = Reach(*this, {&to, 1}, Towards::kCallees, [](const Call&) { return true; });
    for (Call& step : nodes_[to].steps_into) {
      if (!step.no_delay || !called[step.other]) continue;
      step.no_delay = false;
      std::ranges::find(nodes_[step.other].steps_from, to, &Call::other)->no_delay = false;
    }
  }
}

void Graph::MarkImpliedWaits() {
  absl::flat_hash_map<ServiceId, absl::flat_hash_set<ServiceId>> callers;
  for (const auto& [from, to] : FindImpliedWaits(*this)) {
    Call& call = *std::ranges::find(nodes_[from].steps_from, to, &Call::other);
    call.implied = !call.no_delay;
    if (call.implied) callers[to].insert(from);
  }
  for (const auto& [to, waiting] : callers) {
    for (Call& call : nodes_[to].steps_into) call.implied = waiting.contains(call.other);
  }
}

void Graph::MarkOptionalLeaps() {
  for (const auto& [from, to] : FindOptionalLeaps(*this)) {
    std::ranges::find(nodes_[from].steps_from, to, &Call::other)->optional = true;
    std::ranges::find(nodes_[to].steps_into, from, &Call::other)->optional = true;
  }
}

void Graph::AddCalls(ServiceId to, std::vector<size_t>& places) {
  std::vector<Call>& callers = nodes_[to].steps_into;
  std::vector<CallRate> rates;
  for (const Arc& arc : nodes_[to].incoming) {
    if (arc.kind != Kind::kCalls) continue;
    places[arc.other] = callers.size();
    const Standing standing = arc.edge->has_waits() ? Standing::kWaits : Standing::kProved;
    callers.push_back({arc.other, standing, arc.edge});
    rates.emplace_back(RateOf(*arc.edge, *map_), arc.edge->few_calls(),
                       arc.edge->has_calls_range() ? &arc.edge->calls_range() : nullptr);
    callers.back().stale = arc.edge->stale() || arc.edge->waits().stale();
  }
  for (const Channel* channel : nodes_[to].unexplained) {
    if (!channel->IsKnownCall() || channel->from == to) continue;
    if (places[channel->from] == kAbsent) {
      places[channel->from] = callers.size();
      callers.push_back({channel->from, Standing::kSeen, nullptr});
      rates.emplace_back();
    }
    if (const size_t place = places[channel->from]; callers[place].edge == nullptr)
      rates[place] += channel->rate;
  }
  for (size_t place = 0; place < callers.size(); ++place) {
    callers[place].calls_per_s = rates[place].per_s();
    callers[place].calls_range = rates[place].range();
    callers[place].stopped = rates[place].stopped();
  }
}

void Graph::AddLeaps(Node& node, std::vector<size_t>& places) {
  for (const Arc& arc : node.incoming) {
    if (arc.kind != Kind::kDepends && arc.kind != Kind::kReaches) continue;
    if (places[arc.other] == kAbsent) {
      places[arc.other] = node.steps_into.size();
      node.steps_into.push_back({.other = arc.other,
                                 .standing = Standing::kProved,
                                 .edge = arc.edge,
                                 .leap = true,
                                 .stale = arc.edge->stale()});
    }
    if (arc.kind != Kind::kDepends) continue;
    Call& step = node.steps_into[places[arc.other]];
    step.depends = arc.edge;
    step.stale = arc.edge->stale() && (step.stale || step.standing != Standing::kWaits);
  }
  for (const Arc& arc : node.incoming) {
    if (arc.kind != Kind::kDrives || places[arc.other] != kAbsent) continue;
    places[arc.other] = node.steps_into.size();
    node.steps_into.push_back({.other = arc.other,
                               .standing = Standing::kDriven,
                               .edge = arc.edge,
                               .leap = true,
                               .stale = arc.edge->stale()});
  }
  for (const auto& [from, trace] : node.traces_into) {
    if (trace->ignored()) continue;
    if (places[from] == kAbsent) {
      places[from] = node.steps_into.size();
      node.steps_into.push_back({.other = from, .standing = Standing::kSeen, .edge = nullptr, .leap = true});
    }
    node.steps_into[places[from]].traced = true;
  }
  for (const auto& [caller, declared] : node.declared_callers) {
    if (places[caller] == kAbsent) {
      places[caller] = node.steps_into.size();
      node.steps_into.push_back({.other = caller, .standing = Standing::kDeclared, .leap = true});
    }
    node.steps_into[places[caller]].declared = declared;
    node.steps_into[places[caller]].optional = declared->optional();
  }
}

void Graph::AddRates(Node& node) {
  CallRate strangers;
  CallRate doubtful;
  for (const Channel* channel : node.unexplained) {
    const bool is_step = channel->IsKnownCall() && channel->from != channel->to;
    if (!is_step) (channel->IsFromNoService() ? strangers : doubtful) += channel->rate;
  }
  // What has stopped sends none of today's requests.
  Interval services = doubtful.stopped() ? Interval::Exactly(0) : doubtful.per_s();
  for (const Call& step : std::span(node.steps_into).first(node.caller_count)) {
    if (!step.stopped) services += step.calls_per_s;
  }
  const Interval others = strangers.stopped() ? Interval::Exactly(0) : strangers.per_s();
  const Interval calls = services + others;
  const Interval own = node.requests_per_s;
  const double most_of_others = std::clamp(own.high - services.low, others.low, others.high);
  node.entry_point = most_of_others > kEntryShare * std::max(calls.low, own.low) ||
                     (node.steps_into.empty() && calls.high == 0 && own.low > 0);
  node.users_per_s =
      node.steps_into.empty() && calls.high == 0
          ? own
          : Interval{std::clamp(own.low - services.high, others.low, most_of_others), most_of_others};
  const bool accounted_for = calls.narrow() && own.high <= kRatesMayDiffer * calls.high;
  const double most = accounted_for ? calls.high : kRatesMayDiffer * std::max(own.high, calls.low);
  for (Call& step : node.steps_into)
    step.rates = RatesOfStep(step, RequestsTo(step.other), RangeOfRequestsTo(step.other), most);
}

ServiceId Graph::Intern(const std::string& name) {
  if (name.empty()) return kNoService;
  const auto [found, added] = by_name_.try_emplace(name, nodes_.size());
  if (added) {
    pb::Catalog::Service* entry = unlisted_.add_services();
    entry->set_name(name);
    nodes_.push_back({entry});
  }
  return found->second;
}

const pb::ClusterStatus::MapSummary& Graph::summary() const {
  struct Summary {
    explicit Summary(const Graph& graph) : value(SummarizeMap(graph.map())) {}
    pb::ClusterStatus::MapSummary value;
  };
  return Derived<Summary>().value;
}

std::vector<const Channel*> Graph::MaybeInto(std::span<const ServiceId> ids) const {
  std::vector<const Channel*> channels;
  std::set<uint16_t> ports;
  for (const ServiceId id : ids) {
    if (const auto found = public_by_service_.find(id); found != public_by_service_.end())
      std::ranges::copy(found->second, std::back_inserter(channels));
    if (unlisted_by_port_.empty() || id >= catalog_.service_count()) continue;
    for (const uint16_t port : catalog_.PortsOf(id)) ports.insert(port);
  }
  for (const uint16_t port : ports) {
    const auto found = unlisted_by_port_.find(port);
    if (found != unlisted_by_port_.end()) std::ranges::copy(found->second, std::back_inserter(channels));
  }
  return channels;
}

bool Graph::IsWatched(ServiceId id) const {
  return std::ranges::all_of(HostsOf(id), [this](HostId host) { return watched_[host]; });
}

std::span<const HostId> Graph::HostsOf(ServiceId id) const {
  return id < catalog_.service_count() ? catalog_.HostsOf(id) : std::span<const HostId>();
}

ServiceId Graph::Find(const std::string& name) const {
  RequestScope::Check();
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? kNoService : found->second;
}

void Graph::RefuseFormer(const std::string& name) const {
  if (const auto former = former_.find(name); former != former_.end())
    throw NotFound("{}", WhyFormer(catalog_, former->second));
}

ServiceId Graph::Require(const std::string& name) const {
  RefuseFormer(name);
  const ServiceId id = Find(name);
  if (id == kNoService) throw UnknownName("service", name, NamesOf(*this, NameType::kService));
  return id;
}

bool Graph::Contains(const ServiceSet& set, const std::string& name) const {
  const ServiceId id = Find(name);
  return id != kNoService && set[id];
}

}  // namespace ripplemap::query
