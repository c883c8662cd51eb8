// An unmodified service and its clients. Their threads stay in the network namespace of the one that made
// them.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <thread>
#include <vector>

#include "plumbing/base/descriptor.h"

namespace ripplemap {

inline constexpr int kLoadPriority = 2;  // in real time

// A request is one packet, whose first byte says how to answer it.
inline constexpr uint32_t kLoadRequestBytes = 100;
enum class Answer : uint8_t {
  kShortAndWait,  // one packet; the client then resets the connection
  kShortAndClose,
  kPiecesAndClose,
  kLongAndClose,  // more than a congestion window
  kOnlyClose,
  kHeadersThenLong,
  // These leave the connection open for the next request.
  kShort,
  kPieces,
  kLong,
};
inline const std::vector<Answer> kOneShotAnswers = {Answer::kShortAndWait,   Answer::kShortAndClose,
                                                    Answer::kPiecesAndClose, Answer::kLongAndClose,
                                                    Answer::kOnlyClose,      Answer::kHeadersThenLong};
inline const std::vector<Answer> kKeepAliveAnswers = {Answer::kShort, Answer::kPieces, Answer::kLong};

// Answers at once, at real-time priority, so that its answers are late only if something held them.
class LoadServer {
 public:
  explicit LoadServer(uint16_t port);
  ~LoadServer();

 private:
  Descriptor listener_;
  std::vector<std::jthread> threads_;
};

// Makes requests at random times, one at a time on each connection, and checks every answer.
class LoadClient {
 public:
  struct Options {
    std::string address;
    uint16_t port = 0;
    double rate = 0;  // a second
    std::vector<Answer> answers = kOneShotAnswers;
    // At real-time priority. A client that waits milliseconds for a CPU acknowledges a long answer late,
    // and its server then resends the last packet now and then, with no hold.
    bool prompt = true;
  };
  struct Totals {
    uint64_t answered = 0;
    uint64_t failed = 0;
  };

  explicit LoadClient(Options options);
  Totals Finish();

 private:
  void Run(const std::stop_token& stop);

  Options options_;
  std::atomic<uint64_t> answered_ = 0;
  std::atomic<uint64_t> failed_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace ripplemap
