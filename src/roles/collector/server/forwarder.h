#pragma once

#include <grpcpp/generic/generic_stub.h>

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "clients/collector/collector_set.h"
#include "clients/collector/event_loop.h"
#include "proto/collector.grpc.pb.h"
#include "roles/collector/server/committer.h"
#include "roles/collector/server/peer_view.h"

namespace ripplemap {

// Gets the second copy of batches onto another machine's disk. What arrives during a call to a peer forms the
// next, which waits for the first only briefly. When a peer shows no life, or another is twice as quick, its
// batches go there as well, and the first sync counts. Use it only on the loop's thread, and Stop it before
// the loop ends.
class Forwarder {
 public:
  Forwarder(EventLoop& loop, CollectorSet peers, const PeerView& view, uint64_t own_disk);

  // `batches` are of one host. `done` gets an error once every peer has failed to store them. With no
  // batches, it succeeds only if a peer has just shown that it can store. The peer named `spared` may be
  // storing them already, so it gets them only if no other will. Until `is_last` says that nothing else keeps
  // the write waiting, a third copy would gain nothing, and only a silent peer gets one.
  void Copy(
      Batches batches, Done done, const std::string& spared = "",
      std::function<bool()> is_last = [] { return true; });
  // As Copy, but makes both copies, one after the other. There must be some batches.
  void CopyTwice(Batches batches, Done done);
  void Tick();
  void Stop();

 private:
  struct Job {
    Batches batches;
    Done done;                    // null once called
    std::vector<size_t> untried;  // peers, best first
    std::string spared;
    std::function<bool()> is_last = [] { return true; };
    bool twice = false;        // another peer's copy is to follow
    int attempts = 0;          // queued or in flight
    bool awaits_disk = false;  // a peer has answered its heartbeat, but had not just synced
  };
  using Jobs = std::deque<std::shared_ptr<Job>>;

  struct Call {
    std::unique_ptr<grpc::ClientContext> context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<pb::StoreReply>> reader;
    pb::StoreReply reply;
    grpc::Status status;
    Micros started_at = 0;
    Jobs jobs;
  };

  struct Lane {
    Jobs waiting;
    std::list<Call> calls;  // oldest first

    Micros Age(Micros now) const { return calls.empty() ? 0 : now - calls.front().started_at; }
  };

  struct Peer {
    std::string name;
    std::optional<grpc::TemplatedGenericStub<grpc::ByteBuffer, pb::StoreReply>> stub;
    Lane batches;
    Lane heartbeats;  // empty calls, which wait for no disk
    Micros last_took = 0;
    Micros last_ended = 0;
    bool slow = false;
    bool silent = false;  // even its heartbeat is late
  };

  // `holder` has a copy already.
  void Begin(Job job, std::optional<size_t> holder = std::nullopt);
  std::vector<size_t>::iterator FirstPromising(Job& job) const;
  Micros QuickestPace(Micros now) const;
  void Route(const std::shared_ptr<Job>& job);
  void Hedge(const Peer& peer, Lane& lane);
  void Pump(Peer& peer, Lane& lane);
  void Start(Peer& peer, Lane& lane, Jobs jobs);
  void OnReply(Peer& peer, Lane& lane, std::list<Call>::iterator place);

  EventLoop& loop_;
  const CollectorSet links_;
  const PeerView& view_;
  const uint64_t own_disk_;
  std::vector<Peer> peers_;
  Jobs awaiting_disks_;           // heartbeats to try again
  Micros confirmed_at_ = 0;       // when the latest call that succeeded began
  Micros slowest_heartbeat_ = 0;  // lately; it fades
  bool stopped_ = false;
};

}  // namespace ripplemap
