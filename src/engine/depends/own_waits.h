// That no answer waits for the reply to its own call doesn't show that no request waits for the callee. One
// may wait for a lock that another's call holds, for a batch, or for a callback. So each request's time is
// accounted for. Its own calls explain a part, and the rest are its gaps. A gap may be work or sleep, and
// then nothing that comes in has a part in when it ends. If it is a wait, it ends soon after some input.
//
// These counts compare how often gaps do so with how often they would by chance, and so bound the share of
// the requests that wait. engine/analyzer/request_gaps.h makes them.
#pragma once

#include <array>
#include <optional>

#include "engine/span/message.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Of one caller's requests, with regard to one callee.
class OwnWaits {
 public:
  // What may end a gap.
  enum Input : uint8_t {
    kReply,       // any of the callee's
    kStrayReply,  // one of those that belongs to no request. They are few, so they show a rare wait
    kOther,       // another request, or a message from another server that no request is seen to await
    kInputCount,
  };
  // How soon after the input the gap ends, at most.
  static constexpr std::array<Offset, 4> kLags = {500, 1000, 4000, 32'000};
  // An event loop that an input wakes runs a timer up to this much early, which is no wait for that input.
  static constexpr Offset kEarlyTimer = 1000;
  static constexpr int PlaceOf(Input input, size_t lag) {
    return static_cast<int>(input * kLags.size() + lag);
  }

  void Add(const pb::Evidence::Links& links);
  void Fade(float kept);

  // Whether nearly all of the calls are ignored.
  bool AreCallsIgnored() const;
  // If they are, and the requests' waits are accounted for: the share of those that may wait all the same.
  std::optional<double> MostWaiting() const;
  // Whether some requests are seen to wait, or may, though nearly all of the calls are ignored.
  bool ShowsAnotherWay() const { return AreCallsIgnored() && HasWaiters(); }

  void serialize(auto& archive) {
    archive(calls_, ignored_, requests_, awaited_, unknown_, exposed_, gaps_, coincidences_);
  }

 private:
  // Gaps that end within a lag of an input.
  struct Coincidences {
    float seen = 0;
    float by_chance = 0;
    float with_timers = 0;  // by chance, if each input ran the timers early

    void serialize(auto& archive) { archive(seen, by_chance, with_timers); }
  };

  // How many there would be if no request waited.
  double Expected(Input input, size_t lag) const;
  double Excess(Input input, size_t lag) const;
  bool HasWaiters() const;

  float calls_ = 0;
  float ignored_ = 0;
  float requests_ = 0;
  float awaited_ = 0;  // requests that links lead to from a reply of the callee
  float unknown_ = 0;  // others that had such a reply in time, or whose times the records lack
  float exposed_ = 0;  // gaps in which a call to it was out
  float gaps_ = 0;
  std::array<Coincidences, kInputCount * kLags.size()> coincidences_{};
};

}  // namespace ripplemap
