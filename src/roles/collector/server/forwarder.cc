#include "roles/collector/server/forwarder.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/rpc/rpc.h"

namespace ripplemap {
namespace {

// The next call waits this long for the last, so that a peer nearby gets its batches in groups.
constexpr Micros kOverlapAfter = 5 * kMillisecond;
// A call this old waits for a slow disk or a dead peer, and a heartbeat tells which.
constexpr Micros kLateAfter = 50 * kMillisecond;
constexpr size_t kMostCalls = 8;
constexpr int kSureSign = 10;
constexpr Micros kSlowAfter = 150 * kMillisecond;
// A heartbeat's answer lets its agent go on holding, so it must rest on a call no older than this.
constexpr Micros kConfirmationLife = 100 * kMillisecond;
constexpr Micros kPaceMemory = kSecond;
constexpr Micros kHeartbeatTimeout = 10 * kSecond;
// Giving up means sending the batches again, so a peer that answers its heartbeats gets this long.
constexpr Micros kCallTimeout = 2 * kMinute;
constexpr size_t kCallBytes = 8 << 20;

// Adds the batches to the slices of a StoreRequest, which share their bytes.
void AddToRequest(const Batches& batches, std::vector<grpc::Slice>& slices) {
  using Wire = google::protobuf::internal::WireFormatLite;
  for (const CheckedBatch& batch : *batches) {
    std::array<uint8_t, 2 * sizeof(uint64_t)> label{};
    const uint8_t* end = Wire::WriteUInt32NoTagToArray(
        batch.bytes.size(), Wire::WriteTagToArray(pb::StoreRequest::kBatchesFieldNumber,
                                                  Wire::WIRETYPE_LENGTH_DELIMITED, label.data()));
    slices.emplace_back(label.data(), end - label.data());
    slices.emplace_back(
        const_cast<char*>(batch.bytes.data()), batch.bytes.size(),
        [](void* owner) { delete static_cast<Batches*>(owner); }, new Batches(batches));
  }
}

}  // namespace

Forwarder::Forwarder(EventLoop& loop, CollectorSet peers, const PeerView& view, uint64_t own_disk)
    : loop_(loop), links_(std::move(peers)), view_(view), own_disk_(own_disk), peers_(links_.size()) {
  for (size_t i = 0; i < links_.size(); ++i) {
    peers_[i].name = links_[i].name;
    peers_[i].stub.emplace(links_[i].channel);
  }
}

void Forwarder::Copy(Batches batches, Done done, const std::string& spared, std::function<bool()> is_last) {
  if (batches->empty() && SystemClock().Steady() - confirmed_at_ < kConfirmationLife) return done("");
  Begin({.batches = std::move(batches),
         .done = std::move(done),
         .spared = spared,
         .is_last = std::move(is_last)});
}

void Forwarder::CopyTwice(Batches batches, Done done) {
  Begin({.batches = std::move(batches), .done = std::move(done), .twice = true});
}

void Forwarder::Begin(Job job, std::optional<size_t> holder) {
  std::vector<size_t>& order = job.untried;
  order = RankCollectors(links_, job.batches->empty() ? "" : job.batches->front().summary.header.piece.host);
  std::erase_if(order,
                [&](size_t peer) { return !(holder ? view_.Apart(peer, *holder) : view_.Apart(peer)); });
  if (order.empty()) return job.done(kNoSecondCopy);
  std::stable_partition(order.begin(), order.end(),
                        [&](size_t peer) { return peers_[peer].name != job.spared; });
  Route(std::make_shared<Job>(std::move(job)));
}

std::vector<size_t>::iterator Forwarder::FirstPromising(Job& job) const {
  return std::ranges::find_if(job.untried, [&](size_t peer) {
    return !peers_[peer].slow && view_.CanStore(peer) && peers_[peer].name != job.spared;
  });
}

// The view may be out of date, so a peer that looks unfit is still tried, last.
void Forwarder::Route(const std::shared_ptr<Job>& job) {
  auto choice = FirstPromising(*job);
  if (choice == job->untried.end()) choice = job->untried.begin();
  Peer& peer = peers_[*choice];
  job->untried.erase(choice);
  ++job->attempts;
  Lane& lane = job->batches->empty() ? peer.heartbeats : peer.batches;
  lane.waiting.push_back(job);
  Pump(peer, lane);
}

// How long a call takes at the quickest peer that can store.
Micros Forwarder::QuickestPace(Micros now) const {
  Micros quickest = kCallTimeout;
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (!view_.CanStore(i)) continue;
    const Peer& peer = peers_[i];
    const Micros recent = now - peer.last_ended < kPaceMemory ? peer.last_took : 0;
    quickest = std::min(quickest, std::max(recent, peer.batches.Age(now)));
  }
  return quickest;
}

// When all peers are slow, third copies would only add to their load.
void Forwarder::Tick() {
  if (stopped_) return;
  for (const auto& job : std::exchange(awaiting_disks_, {})) Copy(job->batches, std::move(job->done));
  const Micros now = SystemClock().Steady();
  const Micros slow_after = std::max(kSlowAfter, 2 * QuickestPace(now));
  // Where CPU is short, heartbeats are late too, and silence says little.
  const Micros dead_after = std::max(kSlowAfter, kSureSign * slowest_heartbeat_);
  slowest_heartbeat_ -= slowest_heartbeat_ * EventLoop::kTick / kPaceMemory;
  for (Peer& peer : peers_) {
    peer.silent = peer.heartbeats.Age(now) > (peer.batches.calls.empty() ? kSlowAfter : dead_after);
    peer.slow = peer.silent || peer.batches.Age(now) > slow_after;
    if (peer.batches.Age(now) > kLateAfter && peer.heartbeats.calls.empty()) Start(peer, peer.heartbeats, {});
  }
  for (Peer& peer : peers_) {
    for (Lane* lane : {&peer.batches, &peer.heartbeats}) {
      if (peer.slow) Hedge(peer, *lane);
      Pump(peer, *lane);
    }
  }
}

void Forwarder::Hedge(const Peer& peer, Lane& lane) {
  const auto hedge = [&](const std::shared_ptr<Job>& job) {
    if (peer.silent) job->spared.clear();
    if (!peer.silent && !job->is_last()) return;
    if (job->done && job->attempts == 1 && FirstPromising(*job) != job->untried.end()) Route(job);
  };
  std::erase_if(lane.waiting, [](const auto& job) { return !job->done; });
  for (const Call& call : lane.calls) std::ranges::for_each(call.jobs, hedge);
  std::ranges::for_each(lane.waiting, hedge);
}

void Forwarder::Pump(Peer& peer, Lane& lane) {
  // Overlapping calls hide a wait for the network or the peer's disk, but only add to a shortage of CPU.
  const bool has_cpu = kSureSign * slowest_heartbeat_ <= kSlowAfter;
  const bool is_prompt = &lane == &peer.batches && lane.calls.size() < kMostCalls / 2;
  const Micros pause = is_prompt ? kOverlapAfter : kLateAfter;
  const bool may_start =
      lane.calls.empty() || (has_cpu && !peer.slow && lane.calls.size() < kMostCalls &&
                             SystemClock().Steady() - lane.calls.back().started_at > pause);
  if (stopped_ || !may_start) return;
  Jobs jobs;
  for (size_t bytes = 0; !lane.waiting.empty() && bytes < kCallBytes; lane.waiting.pop_front()) {
    const std::shared_ptr<Job>& job = lane.waiting.front();
    if (!job->done) continue;
    bytes += BytesOf(job->batches);
    jobs.push_back(job);
  }
  if (!jobs.empty()) Start(peer, lane, std::move(jobs));
}

void Forwarder::Start(Peer& peer, Lane& lane, Jobs jobs) {
  static const std::string kMethod = fmt::format("/{}/Store", pb::Collector::service_full_name());
  std::vector<grpc::Slice> slices;
  for (const std::shared_ptr<Job>& job : jobs) AddToRequest(job->batches, slices);
  const grpc::ByteBuffer request(slices.data(), slices.size());
  const auto call = lane.calls.insert(
      lane.calls.end(), {.context = Within(&lane == &peer.batches ? kCallTimeout : kHeartbeatTimeout),
                         .started_at = SystemClock().Steady(),
                         .jobs = std::move(jobs)});
  links_.front().badge.Show(*call->context);
  call->reader = peer.stub->PrepareUnaryCall(call->context.get(), kMethod, request, loop_.queue());
  call->reader->StartCall();
  call->reader->Finish(&call->reply, &call->status,
                       loop_.Tag([this, &peer, &lane, call](bool) { OnReply(peer, lane, call); }));
}

void Forwarder::OnReply(Peer& peer, Lane& lane, std::list<Call>::iterator place) {
  std::list<Call> ended;
  ended.splice(ended.end(), lane.calls, place);
  Call& call = ended.front();
  if (&lane == &peer.batches) {
    peer.last_ended = SystemClock().Steady();
    peer.last_took = peer.last_ended - call.started_at;
  } else if (call.status.ok()) {
    slowest_heartbeat_ =
        std::max(slowest_heartbeat_, std::min(SystemClock().Steady() - call.started_at, kSlowAfter));
  } else {
    for (const Call& late : peer.batches.calls) {
      if (late.started_at < call.started_at) late.context->TryCancel();
    }
  }
  if (stopped_) return;
  if (call.status.ok() && call.reply.disk() == own_disk_) {
    call.status = {grpc::FAILED_PRECONDITION, "its data folder is a copy of this collector's"};
  }
  const bool confirmed = call.status.ok() && !call.reply.unproven();
  if (confirmed) confirmed_at_ = std::max(confirmed_at_, call.started_at);
  for (const std::shared_ptr<Job>& job : call.jobs) {
    --job->attempts;
    if (!job->done) continue;
    job->awaits_disk |= call.status.ok();
    if (confirmed && job->twice) {
      Begin({.batches = job->batches, .done = std::exchange(job->done, nullptr)}, &peer - peers_.data());
    } else if (confirmed) {
      std::exchange(job->done, nullptr)("");
    } else if (job->attempts == 0 && !job->untried.empty()) {
      Route(job);
    } else if (job->attempts == 0 && job->awaits_disk) {
      awaiting_disks_.push_back(job);
    } else if (job->attempts == 0) {
      std::exchange(job->done, nullptr)(
          fmt::format("{}; {}: {}", kNoSecondCopy, peer.name, call.status.error_message()));
    }
  }
  Pump(peer, lane);
}

void Forwarder::Stop() {
  stopped_ = true;
  for (Peer& peer : peers_) {
    for (const Lane* lane : {&peer.batches, &peer.heartbeats}) {
      for (const Call& call : lane->calls) call.context->TryCancel();
    }
  }
}

}  // namespace ripplemap
