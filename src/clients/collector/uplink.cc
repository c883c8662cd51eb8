#include "clients/collector/uplink.h"

#include <absl/random/random.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <optional>
#include <utility>

#include "clients/collector/report_stream.h"
#include "clients/collector/scout.h"
#include "formats/records/codec.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr Micros kHeartbeat = 500 * kMillisecond;
constexpr Micros kPatience = 350 * kMillisecond;
// Collectors that are short of CPU fall silent too, so one is taken for dead only beside one this much
// quicker.
constexpr int kSureSign = 10;
constexpr Micros kPromptAnswer = 200 * kMillisecond;
constexpr Micros kScoutPatience = 3 * kSecond;
constexpr Micros kLeastScoutPause = 100 * kMillisecond;
constexpr Micros kPauseAfterRound = 200 * kMillisecond;
constexpr Micros kLookAheadInterval = 8 * kSecond;
constexpr Micros kLongestWithoutPlan = kSecond;
// A message takes batches until it is this long.
constexpr size_t kMessageBytes = 1 << 20;
// Or until it has about a minute of them: each minute that a backlog touches costs the collector a sync.
constexpr int kMessageBatches = 64;
static_assert(kMessageBytes + kMaxBatchBytes < Uplink::kMaxMessageBytes);

Micros Now() { return SystemClock().Steady(); }

// Waking for a lone message costs a collector several times as much as the message. So its agents send their
// heartbeats together, in two groups, whenever this number changes. A wrong clock only forgoes the saving.
int64_t BeatOf(const std::string& host, const std::string& collector) {
  constexpr int kGroups = 2;
  const auto draw = [](const std::string& name, int64_t choices) {
    return static_cast<int64_t>(XXH3_64bits(name.data(), name.size()) % choices) * kHeartbeat / choices;
  };
  return (SystemClock().Now() + draw(collector, kHeartbeat / EventLoop::kTick) + draw(host, kGroups)) /
         kHeartbeat;
}

void Close(std::shared_ptr<ReportStream>& stream) {
  if (stream) std::exchange(stream, nullptr)->Close();
}

}  // namespace

// Lives on the loop's thread, but for `host` and `bytes`.
class Uplink::Sender {
 public:
  Sender(EventLoop& event_loop, std::string name, CollectorSet collectors, Listener listener,
         std::optional<uint64_t> first_fence, Spans acknowledged)
      : loop(event_loop),
        host(std::move(name)),
        listener_(std::move(listener)),
        spans_(acknowledged),
        first_fence_(first_fence) {
    if (collectors.empty()) throw Error("{} has no collectors to report to", host);
    Rank(std::move(collectors));
  }

  // Returns false once stopped.
  bool Tick() {
    if (stopped_) return false;
    const Micros now = Now();
    if (!stream_ && now >= connect_at_) Connect();
    if (!stream_) return true;
    if (stream_->Silence(now) > kPatience) {
      const bool absent = stream_->Absence(now) > kPatience && !scout_.waiting();
      if (now >= scout_at_ || (absent && now >= scouted_at_ + kLeastScoutPause)) LookForQuicker();
    } else if (move_to_ && sent_ == acknowledged_) {
      rank_ = *move_to_;
      Connect();
    } else if (failures_ == 0 && now >= look_ahead_at_) {
      LookAhead();
    }
    Pump();
    return true;
  }

  void Stop() {
    stopped_ = true;
    Close(stream_);
    scout_.Close();
  }

  void Add(std::string batch, SpanId span, Micros given_at) {
    queue_.push_back({.batch = std::move(batch), .span = span, .given_at = given_at});
    Pump();
  }

  void SetCollectors(CollectorSet collectors) {
    if (stopped_) return;
    Rank(std::move(collectors));
    rank_ = failures_ = 0;
    Connect();
  }

  void SetHealth(pb::AgentHealth health) {
    health_ = std::move(health);
    health_sent_ = false;
  }

  EventLoop& loop;
  const std::string host;
  std::atomic<size_t> bytes = 0;

 private:
  struct Queued {
    std::string batch;
    SpanId span = 0;
    Micros given_at = 0;
  };

  void Rank(CollectorSet collectors) {
    ranked_.clear();
    for (const size_t position : RankCollectors(collectors, host))
      ranked_.push_back(std::move(collectors[position]));
  }

  void Connect() {
    Close(stream_);
    StopScouting();
    move_to_.reset();
    welcome_ = failures_ == 0;
    sent_ = acknowledged_;
    health_sent_ = false;
    offered_plan_.reset();
    look_ahead_at_ = Now() + absl::Uniform<Micros>(absl::BitGen(), kSecond, kLookAheadInterval);
    stream_ = ReportStream::Open(
        loop, ranked_[rank_],
        {.on_writable = [this] { Pump(); },
         .on_message = [this](auto& message, auto receipt) { OnMessage(message, receipt); },
         .on_end = [this](const std::string& why) { MoveOn(why); }});
  }

  void MoveOn(const std::string& why) {
    listener_.on_failure(ranked_[rank_].name, why);
    Close(stream_);
    scout_.Close();
    rank_ = (rank_ + 1) % ranked_.size();
    if (++failures_ % ranked_.size() != 0) return Connect();
    connect_at_ = Now() + kPauseAfterRound;
  }

  // Each connection takes a collector's memory. Were they kept, every fault would bring each collector nearer
  // to having one from every agent of its site.
  void HangUpOnOthers() {
    for (size_t rank = 1; rank < ranked_.size(); ++rank) {
      CollectorLink& link = ranked_[rank];
      if (rank != rank_ && rank != rank_ + 1 &&
          link.channel->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_IDLE)
        link.channel = link.dial();
    }
  }

  // Connects to the next collector before it is needed. Otherwise a failure would be followed by a handshake
  // from every agent that it affects, just when the remaining collectors are busiest.
  void LookAhead() {
    look_ahead_at_ = Now() + kLookAheadInterval;
    HangUpOnOthers();
    ranked_[(rank_ + 1) % ranked_.size()].channel->GetState(/*try_to_connect=*/true);
    // A collector that the leader can't reach has no plans, so the others are asked in turn.
    const bool lacks_plan = Now() - planned_at_ > kLongestWithoutPlan;
    const bool seeks_plan = lacks_plan && first_fence_ && ranked_.size() > 1;
    const size_t rank = seeks_plan ? (rank_ + 1 + sought_++ % (ranked_.size() - 1)) % ranked_.size() : 0;
    if (rank == rank_) return;
    scout_.Ask(ranked_[rank], Heartbeat(), [this, rank, lacks_plan](std::optional<Scout::Answer> answer) {
      if (answer && answer->delay < kPromptAnswer && (answer->has_plan || (lacks_plan && rank == 0)))
        move_to_ = rank;
      scout_.Close();
    });
  }

  // Leaving means sending the batches again, which would add to an overload. So it is only for a collector
  // that is twice as quick, whose backlog counts unless this one shows no life at all. The next one is asked
  // for as long as it answers, since any other needs a handshake. A lone collector is asked on a second
  // stream.
  void LookForQuicker() {
    if (scout_at_ != 0 && scout_.waiting()) ++passed_over_;
    const size_t rank = (rank_ + 1 + passed_over_ % std::max<size_t>(ranked_.size() - 1, 1)) % ranked_.size();
    scouted_at_ = Now();
    scout_at_ = scouted_at_ + kScoutPatience;
    scout_.Ask(ranked_[rank], Heartbeat(), [this, rank](std::optional<Scout::Answer> answer) {
      const Micros silence = stream_->Silence(Now());
      const Micros too_soon_by = answer ? 2 * answer->delay - silence : 0;
      if (answer &&
          (too_soon_by < 0 || stream_->Absence(Now()) > std::max(kPatience, kSureSign * answer->took))) {
        listener_.on_failure(ranked_[rank_].name, "it stopped answering");
        left_ = {ranked_[rank_].name, sent_};
        rank_ = rank;
        return Connect();
      }
      passed_over_ += answer ? 0 : 1;
      scout_at_ = Now() + std::clamp(std::min(too_soon_by, silence / 2), kLeastScoutPause, kScoutPatience);
    });
  }

  void StopScouting() {
    scout_.Close();
    scout_at_ = 0;
    passed_over_ = 0;
  }

  pb::AgentMessage Heartbeat() const {
    pb::AgentMessage heartbeat;
    if (health_) *heartbeat.mutable_health() = *health_;
    return heartbeat;
  }

  void Pump() {
    if (!stream_ || !stream_->writable()) return;
    const Micros now = Now();
    const uint64_t end = acknowledged_ + queue_.size();
    const uint64_t limit = welcome_ ? end : sent_;
    const int64_t beat = BeatOf(host, ranked_[rank_].name);
    const bool beats = beat != last_beat_ || now - stream_->last_sent_at() > kHeartbeat + EventLoop::kTick;
    if (sent_ == limit && (!stream_->idle() || !beats)) return;
    last_beat_ = beat;
    pb::AgentMessage message;
    if (sent_ < left_.sent) message.set_left(left_.name);
    for (size_t size = 0; sent_ < limit && size < kMessageBytes && message.batches_size() < kMessageBatches;
         ++sent_) {
      message.add_batches(queue_[sent_ - acknowledged_].batch);
      size += message.batches().rbegin()->size();
    }
    if (health_ && !std::exchange(health_sent_, true)) *message.mutable_health() = *health_;
    message.set_has_had_leader(first_fence_.has_value());
    message.set_first_fence(first_fence_.value_or(0));
    message.set_first_acknowledged_span(spans_.first);
    message.set_end_acknowledged_span(spans_.end);
    stream_->Write(message, {sent_, sent_ < end ? queue_[sent_ - acknowledged_].given_at : now});
  }

  void OnMessage(pb::CollectorMessage& message, std::optional<ReportStream::Receipt> receipt) {
    if (message.fresh_for_us() > 0) planned_at_ = Now();
    TakePlan(message);
    if (!receipt) return;
    welcome_ = true;
    if (scout_at_ != 0) StopScouting();
    if (receipt->batches > acknowledged_ || queue_.empty()) failures_ = 0;
    for (; acknowledged_ < receipt->batches; ++acknowledged_) {
      bytes -= queue_.front().batch.size();
      NoteAcknowledged(queue_.front().span);
      queue_.pop_front();
    }
    listener_.on_acknowledged(acknowledged_, receipt->covers_until);
    Pump();
  }

  // Keeps the latest unbroken run of spans.
  void NoteAcknowledged(SpanId span) {
    if (span < spans_.end) return;
    spans_ = {span == spans_.end ? spans_.first : span, span + 1};
    listener_.on_spans(spans_);
  }

  // A collector that the controller can't reach may hold an older push than the last collector did.
  void TakePlan(pb::CollectorMessage& message) {
    if (message.has_plan()) offered_plan_ = std::move(*message.mutable_plan());
    const std::pair push(message.fence(), message.push_serial());
    if (push < newest_push_) return;
    newest_push_ = push;
    if (message.fence() != 0 && !first_fence_)
      listener_.on_first_leader(first_fence_.emplace(message.fence()));
    if (offered_plan_) {
      std::string plan = offered_plan_->SerializeAsString();
      if (plan != plan_) listener_.on_plan(*offered_plan_);
      plan_ = std::move(plan);
      offered_plan_.reset();
    }
    if (plan_) listener_.on_plan_fresh(stream_->answered_sent_at() + message.fresh_for_us());
  }

  Listener listener_;
  CollectorSet ranked_;
  size_t rank_ = 0;
  std::shared_ptr<ReportStream> stream_;
  // After a failure, batches wait until a heartbeat is answered: a collector that refuses is spared them.
  bool welcome_ = true;
  int64_t last_beat_ = 0;  // in which it sent anything
  Micros connect_at_ = 0;
  size_t failures_ = 0;  // since the last progress
  Scout scout_{loop};    // asks only while there is a `stream_`
  Micros scout_at_ = 0;  // when to ask again for a quicker collector; 0 until the first time
  Micros scouted_at_ = 0;
  size_t passed_over_ = 0;
  Micros look_ahead_at_ = 0;
  std::optional<size_t> move_to_;  // the preferred collector, or one with plans, once no batch is in flight
  Micros planned_at_ = 0;          // when its collector last had a fresh plan
  size_t sought_ = 0;
  bool stopped_ = false;

  std::deque<Queued> queue_;
  uint64_t acknowledged_ = 0;
  uint64_t sent_ = 0;
  struct {
    std::string name;
    uint64_t sent = 0;
  } left_;  // the last collector that it left for being slow
  Spans spans_;
  std::optional<pb::AgentHealth> health_;
  bool health_sent_ = false;

  std::optional<std::string> plan_;
  std::optional<pb::HostPlan> offered_plan_;
  std::pair<uint64_t, uint64_t> newest_push_;
  std::optional<uint64_t> first_fence_;
};

Uplink::Uplink(EventLoop& loop, const std::string& host, CollectorSet collectors, Listener listener,
               std::optional<uint64_t> first_fence, Spans acknowledged)
    : sender_(std::make_shared<Sender>(loop, host, std::move(collectors), std::move(listener), first_fence,
                                       acknowledged)) {
  loop.Repeat([sender = sender_] { return sender->Tick(); });
}

Uplink::~Uplink() {
  sender_->loop.Run([this] { sender_->Stop(); });
}

void Uplink::Send(std::string batch) {
  const PieceId piece = CheckBatch(batch).header.piece;
  if (piece.host != sender_->host) throw Error("{} can't report a batch of {}", sender_->host, piece.host);
  sender_->bytes += batch.size();
  sender_->loop.Post([sender = sender_, bytes = std::move(batch), span = piece.span, now = Now()]() mutable {
    sender->Add(std::move(bytes), span, now);
  });
}

void Uplink::SetCollectors(CollectorSet collectors) {
  sender_->loop.Post([sender = sender_, links = std::move(collectors)] { sender->SetCollectors(links); });
}

void Uplink::SetHealth(pb::AgentHealth health) {
  sender_->loop.Post(
      [sender = sender_, copy = std::move(health)]() mutable { sender->SetHealth(std::move(copy)); });
}

size_t Uplink::unacknowledged_bytes() const { return sender_->bytes; }

}  // namespace ripplemap
