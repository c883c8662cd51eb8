#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "clients/collector/collector_set.h"
#include "clients/collector/event_loop.h"
#include "plumbing/base/time.h"
#include "proto/collector.grpc.pb.h"

namespace ripplemap {

// The agent's end of one Report call. Use it only on the loop's thread.
class ReportStream : public std::enable_shared_from_this<ReportStream> {
 public:
  // What the acknowledgement of a message will prove.
  struct Receipt {
    uint64_t batches = 0;
    Micros covers_until = 0;
  };
  // None is called after Close.
  struct Handlers {
    std::function<void()> on_writable;
    std::function<void(pb::CollectorMessage& message, std::optional<Receipt> receipt)> on_message;
    std::function<void(const std::string& why)> on_end;
  };

  static std::shared_ptr<ReportStream> Open(EventLoop& loop, const CollectorLink& collector,
                                            Handlers handlers);
  ReportStream(EventLoop& loop, Handlers handlers);

  bool writable() const;
  void Write(pb::AgentMessage& message, Receipt receipt);
  void Close();

  bool idle() const { return unanswered_.empty(); }
  Micros last_sent_at() const { return last_sent_at_; }
  // When the last answered message was sent. Whatever the collector has said since, it said after that.
  Micros answered_sent_at() const { return answered_sent_at_; }
  // How long the collector has owed an answer without giving any.
  Micros Silence(Micros now) const;
  // How much of that it has sent nothing at all, though it had said that it would.
  Micros Absence(Micros now) const;

 private:
  struct Sent {
    uint64_t serial = 0;
    Micros at = 0;
    Receipt receipt;
  };

  void Read();
  void OnMessage();
  void OnWritten(bool ok);
  void Finish();

  EventLoop& loop_;
  Handlers handlers_;
  std::unique_ptr<pb::Collector::Stub> stub_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<pb::AgentMessage, pb::CollectorMessage>> call_;
  pb::CollectorMessage incoming_;
  grpc::Status status_;
  std::deque<Sent> unanswered_;
  uint64_t serial_ = 0;
  bool may_write_ = false;
  bool closed_ = false;
  Micros last_sent_at_ = 0;
  Micros answered_sent_at_;
  Micros owed_since_;
  std::optional<Micros> showed_life_at_;
};

}  // namespace ripplemap
