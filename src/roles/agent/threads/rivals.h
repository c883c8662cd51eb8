// When each of one request's calls was out. The request may take whichever reply comes first, so any call
// that is out beside another can end the wait for it, just as a timer can.
#pragma once

#include <cstdint>
#include <vector>

namespace ripplemap::threads {

using Nanos = int64_t;  // by the monotonic clock
inline constexpr Nanos kNever = INT64_MAX;

class Rivals {
 public:
  enum class Fate : uint8_t {
    kOut,
    kOneWay,     // no reply was ever to come
    kReplied,    // or was passed by another request's call. Either way its reply came no sooner
    kCancelled,  // by a later message on its connection. It will have no row
    kClosed,     // its reply may have lain unread
  };
  struct Limits {
    Nanos any = kNever;     // no other call could have ended the wait before then
    Nanos unseen = kNever;  // the same, of those that have no row for the analyzer to judge by
  };

  // Returns the call's number.
  uint32_t Add(Nanos sent);
  // Only a call's first fate counts.
  void End(uint32_t call, Fate fate, Nanos at);
  // For the reply to that call, which came at `arrived`. The calls that are still out have been so until
  // `now`.
  Limits LimitsOf(uint32_t call, Nanos arrived, Nanos now) const;

 private:
  static constexpr uint32_t kMostCalls = 512;

  struct Call {
    Nanos sent = 0;
    Nanos ended = kNever;
    Fate fate = Fate::kOut;
  };

  std::vector<Call> calls_;
  Nanos unlisted_since_ = kNever;
};

}  // namespace ripplemap::threads
