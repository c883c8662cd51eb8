#include "engine/analyzer/hops.h"

#include <cmath>

#include "engine/analyzer/tracer.h"

namespace ripplemap {
namespace {

constexpr size_t kTrialsFollowed = 24;  // for each service and span
constexpr float kHundredths = 100;
constexpr float kLeastWeight = 0.2F;
constexpr float kSeldom = 0.2F;
constexpr Offset kAheadOfAnswer = 3 * kMillisecond;
constexpr Offset kDecoyShift = 37 * kMillisecond;  // longer than most requests
constexpr Offset kLongestBatchWait = 50 * kMillisecond;

bool MakesCalls(const ServiceModel& model) {
  return std::ranges::any_of(model.steps().front().links(), &Link::clear);
}

// A call sent off just before the answer arrives together with whatever the answer sets off, such as the
// next request to get its worker.
bool OwnTiming(const Call& call, const Answer& answer) {
  return answer.Follows(call.end) || call.start + kAheadOfAnswer < answer.sent();
}

// The most that any one of `sizes` may keep, for all together to keep `quota`.
size_t FairShare(std::vector<size_t> sizes, size_t quota) {
  std::ranges::sort(sizes);
  for (size_t i = 0; i < sizes.size(); ++i) {
    const size_t share = quota / (sizes.size() - i);
    if (sizes[i] > share) return std::max<size_t>(share, 1);
    quota -= sizes[i];
  }
  return std::numeric_limits<uint32_t>::max();
}

class Recorder {
 public:
  Recorder(const Timeline& timeline, const HostFacts& facts, pb::Hops& hops)
      : timeline_(timeline), facts_(facts), hops_(hops) {}

  void AddTrial(ServiceModel& model, const Request& request) {
    const Coin& coin = request.coin;
    // The request lasts as long from either time, so that its coin doesn't show.
    AddRequest(model, request, uint32_t{coin.odds} << 1 | (coin.marked ? 1 : 0),
               StartAt(request, request.start + coin.hold_us), StartAt(request, request.start));
  }

  // A request that queues behind another lasts just long enough to cover that one's calls. Cutting the
  // decoys off at the same length would make those look like its own. So would later decoys, which
  // find no other request's calls while this one has the worker.
  void AddOnTheWay(ServiceModel& model, const Request& request) {
    AddRequest(model, request, 0, {.time = request.released(), .answer = Answer(request)},
               {.time = request.released() - kNominalHold});
  }

 private:
  void AddRequest(ServiceModel& model, const Request& request, uint32_t coin, const Trace::Stop& from,
                  const Trace::Stop& decoy) {
    const int before = hops_.callees_size();
    AddCalls(model, request, from, 1);
    CancelChance(model, request);
    AddCalls(model, request, decoy, -1);
    if (hops_.callees_size() == before) return;
    hops_.add_tags(request.tag);
    hops_.add_services(model.service());
    hops_.add_coins(coin);
    hops_.add_call_counts(hops_.callees_size() - before);
  }

  // Whether another request to the same service fits a first call too. Where that is seldom chance, the two
  // may come in lockstep, and a hold may have brought them together. Decoys are kept all the same, since they
  // also cancel the calls of a queued request, which fit no lag.
  bool Shared(const Request& request, const Trace::Stop& stop) const {
    const std::span<const Request> all = timeline_.RequestsTo(request.service);
    const LagLaw& law = stop.link->law();
    if (static_cast<float>(all.size()) * static_cast<float>(law.last() - law.first()) > kSeldom * kSpanLength)
      return false;
    const Offset earliest = stop.call->start - law.last();
    const Offset latest = stop.call->start - law.first();
    return std::any_of(std::ranges::lower_bound(all, earliest - 2 * kNominalHold, {}, &Request::start),
                       std::ranges::upper_bound(all, latest, {}, &Request::start), [&](const Request& other) {
                         return other.tag != request.tag && other.released() >= earliest &&
                                other.released() <= latest;
                       });
  }

  // From each reply that it got to, the last trace found others' calls by chance. The request's decoy has no
  // such replies to cancel them with, so each gets a decoy of its own.
  void CancelChance(ServiceModel& model, const Request& request) {
    decoys_.clear();
    for (size_t i = 1; i < trace_.stops.size(); ++i) {
      if (sure_[i]) decoys_.push_back(trace_.stops[i].Earlier(kDecoyShift));
    }
    for (const Trace::Stop& decoy : decoys_) AddCalls(model, request, decoy, -1);
  }

  void AddCalls(ServiceModel& model, const Request& request, const Trace::Stop& from, float sign) {
    Tracer(timeline_, facts_, model).Follow(from, trace_);
    sure_.assign(trace_.stops.size(), true);
    for (size_t i = 1; i < trace_.stops.size(); ++i) {
      const Trace::Stop& stop = trace_.stops[i];
      const Call* before = trace_.stops[stop.parent].call;
      // A callee that answers in batches sets off other requests' calls at the same moment.
      sure_[i] = sure_[stop.parent] && stop.clear && stop.trusted && stop.weight >= kLeastWeight &&
                 OwnTiming(*stop.call, from.answer) &&
                 !(before == nullptr ? sign > 0 && Shared(request, stop)
                                     : timeline_.EndsWithAnother(*before, before->start - kLongestBatchWait));
      if (!sure_[i]) continue;
      hops_.add_call_tags(stop.call->tag);
      hops_.add_callees(facts_.channels.service(stop.call->channel));
      hops_.add_weights(static_cast<int32_t>(std::lround(sign * kHundredths * stop.weight)));
    }
  }

  const Timeline& timeline_;
  const HostFacts& facts_;
  pb::Hops& hops_;
  Trace trace_;
  std::vector<bool> sure_;
  std::vector<Trace::Stop> decoys_;
};

}  // namespace

void RecordHops(const Timeline& timeline, const HostFacts& facts, std::span<ServiceModel> services,
                size_t quota, pb::Hops& hops) {
  absl::flat_hash_map<PairKey, size_t> flows;  // by slot and client
  for (Slot slot = 0; slot < services.size(); ++slot) {
    if (!MakesCalls(services[slot])) continue;
    for (const Request& request : timeline.RequestsTo(slot)) ++flows[PairOf(slot, request.client)];
  }
  std::vector<size_t> sizes;
  for (const auto& [flow, size] : flows) sizes.push_back(size);
  const size_t share = FairShare(std::move(sizes), quota);

  Recorder recorder(timeline, facts, hops);
  for (Slot slot = 0; slot < services.size(); ++slot) {
    if (!MakesCalls(services[slot])) continue;
    size_t trials = 0;
    std::vector<const Request*> chosen;
    absl::flat_hash_map<uint32_t, int> uses;  // of their tags
    for (const Request& request : timeline.RequestsTo(slot)) {
      if (request.coin.flipped() && ++trials <= kTrialsFollowed) recorder.AddTrial(services[slot], request);
      // Chosen by tag and not by time, so that a call and its decoys are as likely to be followed.
      if (request.client == kNoHost || request.tag % flows[PairOf(slot, request.client)] >= share) continue;
      chosen.push_back(&request);
      ++uses[request.tag];
    }
    // A client's port may be used again within the span, and a mark would then be followed into the wrong
    // request.
    for (const Request* request : chosen) {
      if (uses[request->tag] == 1) recorder.AddOnTheWay(services[slot], *request);
    }
  }
}

}  // namespace ripplemap
