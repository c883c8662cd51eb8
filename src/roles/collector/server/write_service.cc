#include "roles/collector/server/write_service.h"

#include <utility>

#include "plumbing/rpc/rpc.h"

namespace ripplemap {
namespace {

std::unique_ptr<EventLoop> MakeLoop(grpc::ServerBuilder& builder, grpc::ServerCompletionQueue*& queue) {
  std::unique_ptr<grpc::ServerCompletionQueue> owned = builder.AddCompletionQueue();
  queue = owned.get();
  return std::make_unique<EventLoop>(std::move(owned));
}

}  // namespace

struct WriteService::StoreCall {
  grpc::ServerContext context;
  pb::StoreRequest request;
  grpc::ServerAsyncResponseWriter<pb::StoreReply> responder{&context};
};

WriteService::WriteService(grpc::ServerBuilder& builder, const Parts& parts, CollectorSet peers)
    : parts_(parts),
      loop_(MakeLoop(builder, queue_)),
      committer_(std::make_unique<Committer>(parts.store, parts.clock, parts.metrics, parts.reprieve)),
      forwarder_(*loop_, std::move(peers), parts.view, parts.store.disk_id()),
      ingest_(*loop_, *committer_, forwarder_, parts.view, parts.metrics, parts.backlog_limit) {}

// The committer's last answers go through the loop, whose last handlers use the other members.
WriteService::~WriteService() {
  loop_->Run([this] { forwarder_.Stop(); });
  committer_.reset();
  loop_.reset();
}

void WriteService::Start() {
  loop_->Post([this] {
    AcceptReport();
    AcceptStore();
  });
  loop_->Repeat([this] {
    forwarder_.Tick();
    ingest_.Tick();
    const Micros now = SystemClock().Steady();
    ShowCrowding(now);
    for (AgentSession* session : owing_) session->ShowLife(now);
    return true;
  });
}

// The load comes in bursts, so the problem shows for a while after each.
void WriteService::ShowCrowding(Micros now) {
  constexpr Micros kShownFor = 3 * kSpanLength;
  constexpr const char* kPart = "agents";
  if (ingest_.Crowded()) {
    if (!std::exchange(crowded_at_, now))
      parts_.metrics.SetOutsideProblem(kPart, "slowed down, as too many records are waiting for the disks");
  } else if (crowded_at_ && now - *crowded_at_ > kShownFor) {
    crowded_at_.reset();
    parts_.metrics.SetOutsideProblem(kPart, "");
  }
}

void WriteService::StopAccepting() {
  loop_->Run([this] {
    accepting_ = false;
    ingest_.Stop();
  });
}

void WriteService::Write(const Batches& batches, const Done& done, const std::function<void()>& on_own_disk) {
  loop_->Post([this, batches, done, on_own_disk] { ingest_.WriteAnywhere(batches, done, on_own_disk); });
}

void WriteService::RelayPlans() {
  loop_->Post([this] {
    for (const std::weak_ptr<AgentSession>& weak : sessions_) {
      if (const auto session = weak.lock()) session->Update();
    }
  });
}

void WriteService::AcceptReport() {
  const auto session =
      std::make_shared<AgentSession>(*loop_, ingest_, parts_.plans, parts_.agents, parts_.ledger, owing_);
  const auto on_call = [this, session](bool ok) {
    if (!ok || !accepting_) return;
    AcceptReport();
    if (sessions_.size() >= sweep_at_) {
      std::erase_if(sessions_, [](const auto& weak) { return weak.expired(); });
      sweep_at_ = 2 * sessions_.size();
    }
    sessions_.push_back(session);
    session->Start(parts_.service.badge());
  };
  parts_.service.RequestReport(session->context(), session->stream(), queue_, queue_, loop_->Tag(on_call));
}

void WriteService::AcceptStore() {
  const auto call = std::make_shared<StoreCall>();
  const auto on_call = [this, call](bool ok) {
    if (!ok || !accepting_) return;
    AcceptStore();
    Serve(call);
  };
  parts_.service.RequestStore(&call->context, &call->request, &call->responder, queue_, queue_,
                              loop_->Tag(on_call));
}

void WriteService::Serve(const std::shared_ptr<StoreCall>& call) {
  const bool unproven = call->request.batches().empty() && !committer_->Proven();
  const auto finish = [this, call, unproven, loop = loop_.get()](const grpc::Status& status) {
    pb::StoreReply reply;
    reply.set_disk(parts_.store.disk_id());
    reply.set_unproven(unproven);
    call->responder.Finish(reply, status, loop->Tag([call](bool) {}));
  };
  if (grpc::Status status = parts_.service.Admit(call->context, {Role::kCollector}); !status.ok())
    return finish(status);
  if (const std::string why = DiskRefusal(); !why.empty()) return finish({grpc::UNAVAILABLE, why});
  if (parts_.view.InDoubt()) return finish({grpc::UNAVAILABLE, kNameTheMachines});
  if (call->request.batches().empty()) return finish(grpc::Status::OK);
  const auto done = [finish](const std::string& error) {
    finish(error.empty() ? grpc::Status::OK : grpc::Status(grpc::UNAVAILABLE, error));
  };
  std::optional<Micros> kept_until;
  if (call->request.has_kept_until()) kept_until = std::min(call->request.kept_until(), SpanStart(kMaxSpan));
  try {
    const Batches batches = CheckAll(*call->request.mutable_batches());
    for (const CheckedBatch& batch : *batches) {
      if (!kept_until) parts_.service.replies().NoteCopy(batch.summary.header);
    }
    committer_->Submit(batches, done, kept_until);
  } catch (const Error& error) {
    finish({grpc::INVALID_ARGUMENT, error.what()});
  }
}

}  // namespace ripplemap
