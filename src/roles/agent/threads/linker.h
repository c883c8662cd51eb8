// Turns the events of followed processes into a CallTrace for each call of a request. It does no I/O.
//
// This part pairs the turns on each socket: a request with its answer, and a call with its reply. activity.h
// says which input set off each send. A call belongs to the request of that input, which is settled before
// its reply can be held. When the answer leaves, a walk back through those steps gives each reply its
// witness.
//
// The first send after a request is taken for its answer, but may only be a hint. So every later send of that
// turn must follow from a reply too, or that reply is bypassed.
//
// Where requests overlap on a connection, a send answers the one that it is linked to, and replies are taken
// to come in order. If they don't, the walk meets another request, and gives no witness.
//
// A message on a client's socket that belongs to no request is a delivery, if that socket is awaited for much
// of the time. Its answer is a send on that socket. A loop that calls two servers in turn is the consumer of
// the one for which it waits longer.
//
// A process whose events have a gap starts afresh, and its open requests are never answered. So does the
// largest process if the linker holds too much.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "roles/agent/threads/activity.h"
#include "roles/agent/threads/timed_trace.h"

namespace ripplemap::threads {

class Linker {
 public:
  static constexpr size_t kMostObjects = 100'000;  // threads, goroutines, sockets and pipes
  static constexpr size_t kMostRows = 100'000;     // that have not been taken
  static constexpr uint32_t kMostCalls = 250;      // in a row, for one request

  // The names of messages over Unix sockets count on from `first_name`.
  explicit Linker(uint32_t first_name) : next_name_(first_name) {}

  // Events are only linked for the places that have a process.
  void Begin(uint16_t place, uint32_t owner);
  void End(uint16_t place);
  void Add(const ThreadEvent& event);
  // Tells a process's count of lost events, where no event has.
  void NoteGaps(uint16_t place, uint32_t gaps);

  // As in Follower.
  std::vector<TimedTrace> Take(Micros until);
  uint64_t gaps() const { return gaps_; }

 private:
  // Passes over HTTP/2's pings and window updates, on a connection that has shown a ping with its answer.
  struct ControlFrames {
    bool Match(const ThreadEvent& event);

    std::optional<uint32_t> overhead;  // of TLS
    uint32_t last_bytes = 0;
    uint8_t last_kind = 0;
    bool varies = false;
  };

  struct Socket {
    std::shared_ptr<Input> input;  // the latest request or reply
    bool sent_last = false;
    uint32_t first_answer = 0;
    uint32_t turns = 0;                                         // of a client, as far as they were seen
    absl::InlinedVector<std::shared_ptr<Request>, 1> requests;  // that await their answers
    absl::InlinedVector<Call, 1> calls;                         // that await their replies
    Call replied;                                               // the call of `input`
    std::optional<Call> dial;                                   // until the first send
    uint32_t datagram = 0;                                      // the name of the next one
    uint32_t replies = 0;
    Nanos usual_wait = 0;   // for a message, since the last one or since the call
    Nanos usual_cycle = 0;  // from one message to the next
    bool shared = false;    // requests, or the calls of different ones, have overlapped
    bool doubled = false;   // as in Input
    bool cancels = false;   // calls have been followed by what may be HTTP/2's RST_STREAM
    ControlFrames frames;
    std::shared_ptr<Request> answered;  // last
    uint32_t sent_from = 0;             // the name and the length of the last send
    uint32_t sent_bytes = 0;
    bool is_full = false;  // it has been so since that answer, so further sends may be the rest of it
  };

  struct Process {
    uint32_t owner = 0;
    std::optional<uint32_t> gaps;
    Activity activity;
    absl::flat_hash_map<uint64_t, Socket> sockets;
  };

  // What a Unix socket's server has sent to its client.
  struct UnixReply {
    uint32_t server = 0;
    uint32_t name = 0;  // 0 once the client has read the message's start
    Nanos unread_since = 0;
  };

  struct Piece {
    std::shared_ptr<Input> reply;
    CallTrace row;  // without its times, and all that depends on the answer
    Nanos called, replied, resumed, read;
    uint32_t call;     // its number among its request's
    uint32_t ordinal;  // from 1
  };

  void Restart(Process& process) const;
  void ReadRequest(Process& process, Socket& socket, const ThreadEvent& read);
  static void Open(Socket& socket, const ThreadEvent& read, Carrier carrier);
  // Returns the request that the send answers, if any.
  static std::shared_ptr<Request> Answer(Process& process, Socket& socket, const ThreadEvent& send,
                                         const Step& step, uint32_t name);
  void AnswerOrGoOn(Process& process, Socket& socket, const ThreadEvent& send, const Step& step,
                    uint32_t name);
  static void EndOvertaken(Socket& socket, const ThreadEvent& send, Call& next);
  static void Dial(Process& process, const ThreadEvent& event);
  static void NoteCancels(Socket& socket, const ThreadEvent& send);
  void ReadReply(Process& process, Socket& socket, const ThreadEvent& read);
  void BeginReply(Socket& socket, const ThreadEvent& read, Nanos arrived);
  void List(const Socket& socket, const ThreadEvent& read, const CallTrace& row, bool woke);
  void SendAnswer(Process& process, Socket& socket, const ThreadEvent& send);
  void SendCall(Process& process, Socket& socket, const ThreadEvent& send);
  void Close(Process& process, const ThreadEvent& event);
  void Trim();

  absl::flat_hash_map<uint16_t, Process> processes_;
  absl::flat_hash_map<uint64_t, UnixReply> unix_replies_;  // by the client's socket
  std::vector<Piece> pieces_;
  // By owner: when it last went on with an answer whose rows had been taken.
  absl::flat_hash_map<uint32_t, Nanos> went_on_late_;
  Nanos now_ = 0;
  uint32_t next_name_;
  uint64_t events_ = 0;
  uint64_t gaps_ = 0;
};

}  // namespace ripplemap::threads
