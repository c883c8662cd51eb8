#include "roles/collector/server/forwarder.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/rpc/rpc.h"

namespace ripplemap {
namespace {

constexpr Micros kProbeAfter = 50 * kMillisecond;
constexpr Micros kSlowAfter = 150 * kMillisecond;
// A heartbeat's answer lets its agent go on holding, so it must rest on a call no older than this.
constexpr Micros kConfirmationLife = 100 * kMillisecond;
constexpr Micros kPaceMemory = kSecond;
constexpr Micros kCallTimeout = 10 * kSecond;
constexpr size_t kCallBytes = 8 << 20;

}  // namespace

Forwarder::Forwarder(EventLoop& loop, CollectorSet peers, const PeerView& view, uint64_t own_disk)
    : loop_(loop), peers_(std::move(peers)), view_(view), own_disk_(own_disk), lanes_(peers_.size()) {
  for (size_t i = 0; i < peers_.size(); ++i) lanes_[i].stub = pb::Collector::NewStub(peers_[i].channel);
}

void Forwarder::Copy(Batches batches, Done done) {
  if (batches->empty() && SystemClock().Steady() - confirmed_at_ < kConfirmationLife) return done("");
  std::vector<size_t> order =
      RankCollectors(peers_, batches->empty() ? "" : batches->front().summary.header.piece.host);
  std::erase_if(order, [this](size_t peer) { return !view_.Apart(peer); });
  if (order.empty()) return done(kNoSecondCopy);
  Route(std::make_shared<Job>(Job{std::move(batches), std::move(done), std::move(order)}));
}

// The view may be out of date, so a peer that looks unfit is still tried, last.
void Forwarder::Route(const std::shared_ptr<Job>& job) {
  auto choice = std::ranges::find_if(job->untried, [this](size_t peer) { return Promising(peer); });
  if (choice == job->untried.end()) choice = job->untried.begin();
  const size_t peer = *choice;
  job->untried.erase(choice);
  ++job->attempts;
  lanes_[peer].waiting.push_back(job);
  Pump(peer);
}

// How long a call takes at the quickest peer that can store.
Micros Forwarder::QuickestPace(Micros now) const {
  Micros quickest = kCallTimeout;
  for (size_t peer = 0; peer < lanes_.size(); ++peer) {
    if (!view_.CanStore(peer)) continue;
    const Lane& lane = lanes_[peer];
    const Micros recent = now - lane.last_ended < kPaceMemory ? lane.last_took : 0;
    quickest = std::min(quickest, std::max(recent, lane.call ? now - lane.call->started_at : 0));
  }
  return quickest;
}

// When all peers are slow, third copies would only add to their load.
void Forwarder::Tick() {
  const Micros now = SystemClock().Steady();
  const Micros slow_after = std::max(kSlowAfter, 2 * QuickestPace(now));
  const auto age = [now](const std::unique_ptr<Call>& call) { return call ? now - call->started_at : 0; };
  for (size_t peer = 0; peer < lanes_.size(); ++peer) {
    Lane& lane = lanes_[peer];
    lane.slow = lane.call && (age(lane.call) > slow_after || age(lane.probe) > kSlowAfter);
    if (age(lane.call) > kProbeAfter && !lane.probe && !stopped_)
      lane.probe = Start(peer, {}, &Forwarder::OnProbed);
  }
  for (Lane& lane : lanes_) {
    if (!lane.slow) continue;
    std::erase_if(lane.waiting, [](const auto& job) { return !job->done; });
    Hedge(lane.call->jobs);
    Hedge(lane.waiting);
  }
}

void Forwarder::Hedge(const Jobs& jobs) {
  const auto promising = [this](size_t peer) { return Promising(peer); };
  for (const std::shared_ptr<Job>& job : jobs) {
    if (job->done && job->attempts == 1 && std::ranges::any_of(job->untried, promising)) Route(job);
  }
}

std::unique_ptr<Forwarder::Call> Forwarder::Start(size_t peer, const pb::StoreRequest& request,
                                                  void (Forwarder::*on_reply)(size_t)) {
  auto call =
      std::make_unique<Call>(Call{.context = Within(kCallTimeout), .started_at = SystemClock().Steady()});
  call->reader = lanes_[peer].stub->AsyncStore(call->context.get(), request, loop_.queue());
  call->reader->Finish(&call->reply, &call->status,
                       loop_.Tag([this, peer, on_reply](bool) { (this->*on_reply)(peer); }));
  return call;
}

void Forwarder::Check(Call& call) {
  if (call.status.ok() && call.reply.disk() == own_disk_)
    call.status = {grpc::FAILED_PRECONDITION, "its data folder is a copy of this collector's"};
  if (call.status.ok()) confirmed_at_ = std::max(confirmed_at_, call.started_at);
}

void Forwarder::Pump(size_t peer) {
  Lane& lane = lanes_[peer];
  if (lane.call || stopped_) return;
  pb::StoreRequest request;
  Jobs jobs;
  for (size_t bytes = 0; !lane.waiting.empty() && bytes < kCallBytes; lane.waiting.pop_front()) {
    const std::shared_ptr<Job>& job = lane.waiting.front();
    if (!job->done) continue;
    for (const CheckedBatch& batch : *job->batches) request.add_batches(batch.bytes);
    bytes += BytesOf(job->batches);
    jobs.push_back(job);
  }
  if (jobs.empty()) return;
  lane.call = Start(peer, request, &Forwarder::OnReply);
  lane.call->jobs = std::move(jobs);
}

void Forwarder::OnProbed(size_t peer) {
  const std::unique_ptr<Call> probe = std::move(lanes_[peer].probe);
  if (stopped_) return;
  Check(*probe);
  if (SystemClock().Steady() - confirmed_at_ >= kConfirmationLife) return;
  for (const std::shared_ptr<Job>& job : Jobs(lanes_[peer].waiting)) {
    if (job->done && job->batches->empty()) std::exchange(job->done, nullptr)("");
  }
}

void Forwarder::OnReply(size_t peer) {
  const std::unique_ptr<Call> call = std::move(lanes_[peer].call);
  Lane& lane = lanes_[peer];
  lane.slow = false;
  lane.last_ended = SystemClock().Steady();
  lane.last_took = lane.last_ended - call->started_at;
  if (stopped_) return;
  Check(*call);
  for (const std::shared_ptr<Job>& job : call->jobs) {
    --job->attempts;
    if (!job->done) continue;
    if (call->status.ok()) {
      std::exchange(job->done, nullptr)("");
    } else if (job->attempts == 0 && !job->untried.empty()) {
      Route(job);
    } else if (job->attempts == 0) {
      std::exchange(job->done, nullptr)(
          fmt::format("{}; {}: {}", kNoSecondCopy, peers_[peer].name, call->status.error_message()));
    }
  }
  Pump(peer);
}

void Forwarder::Stop() {
  stopped_ = true;
  for (Lane& lane : lanes_) {
    if (lane.call) lane.call->context->TryCancel();
    if (lane.probe) lane.probe->context->TryCancel();
  }
}

}  // namespace ripplemap
