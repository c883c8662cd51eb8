// For tests only: one service's records, with real coins and holds.
#pragma once

#include <algorithm>
#include <random>

#include "engine/core/pair_tester.h"
#include "engine/span/host_span.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {

// kFront, on kApp, takes requests. Each calls kStore, and is then answered.
struct TestTraffic {
  double requests_per_s = 40;
  bool regular = false;  // they come like clockwork
  Offset least_gap = 0;  // between them, if not
  Offset lag = 300;      // from a request to its call; it varies by a fifth
  bool holds_work = true;
  bool waits = true;
  bool calls_follow_requests = true;
  bool server_flips = false;  // kStore flips coins for its replies
  uint16_t hold = kUsualHold;
  Offset tick = 1;
  Offset work = 50;       // on a reply
  double slow_share = 0;  // of the replies, which take 20 ms more
  // If it doesn't wait: it answers this long after the reply usually comes, once any work on the reply is
  // done.
  Offset timer = 0;
  // If set, it never waits, and the timer fires this much late unless the reply wakes its event loop.
  Offset oversleep = 0;

  HostSpan Next() {
    HostSpan span{
        .host = kApp, .span = next_span++, .sensor = Sensor::kOwners, .owners = {{}, {.services = {kFront}}}};
    span.channels = {{.inbound = true, .service = kFront, .owner = 1, .peers = {{.host = kEdge}}},
                     {.service = kStore, .owner = 1, .peers = {{.host = kData}}}};
    std::exponential_distribution<> random_gap(requests_per_s / kSecond);
    const auto gap = [&] { return regular ? kSecond / requests_per_s : least_gap + random_gap(random); };
    for (double at = gap(); at < kSpanLength - 50 * kMillisecond; at += gap())
      AddRequest(static_cast<Offset>(at), span);
    for (Channel& channel : span.channels) {
      channel.peers[0].requests = channel.requests.size();
      for (std::vector<Message>* list : {&channel.requests, &channel.replies}) {
        for (Message& message : *list) message.at -= message.at % tick;
        std::ranges::stable_sort(*list, {}, &Message::at);
      }
      for (Trial& trial : channel.trials) trial.at -= trial.at % tick;
    }
    return span;
  }

  std::mt19937 random{1};
  SpanId next_span = kFirstSpan;

 private:
  Offset About(Offset time) {
    return std::uniform_int_distribution<Offset>(time * 9 / 10, time * 11 / 10)(random);
  }
  Coin Flip() {
    const bool marked = random() % 32 == 0;
    const auto held_us = static_cast<uint16_t>(marked && holds_work ? hold : 0);
    return {.odds = 2048, .hold_us = hold, .marked = marked, .held_us = held_us};
  }
  Message At(Offset at, uint16_t connection) {
    return {.at = at, .name = static_cast<uint32_t>(random()), .connection = connection};
  }

  // A loop that is woken early sleeps again for whole milliseconds.
  Offset WhenFired(Offset due, Offset woken) const {
    constexpr Offset kTick = kMillisecond;
    if (woken >= due) return std::min(woken, due + oversleep);
    return woken + (due - woken + kTick - 1) / kTick * kTick;
  }

  void AddRequest(Offset at, HostSpan& span) {
    Channel& in = span.channels[0];
    Channel& out = span.channels[1];
    const auto connection = static_cast<uint16_t>(random());
    const Coin coin = Flip();
    in.requests.emplace_back(At(at, connection)).turn = TurnKind::kOpening;
    in.trials.push_back({.at = at, .name = in.requests.back().name, .coin = coin});
    const Offset called = at + About(lag) + (calls_follow_requests ? coin.held_us : 0);
    out.requests.push_back(At(called, connection));
    const Offset usual = called + About(1000);
    const bool slow = slow_share > 0 && std::bernoulli_distribution(slow_share)(random);
    const Offset ready = usual + (slow ? 20 * kMillisecond : 0);
    const Coin reply_coin = server_flips ? Flip() : Coin();
    out.replies.push_back(At(ready + reply_coin.held_us, connection));
    if (server_flips)
      span.reply_trials.push_back(
          {.service = kStore, .server = kData, .coin = reply_coin, .name = out.replies.back().name});
    const Offset replied = out.replies.back().at;
    if (oversleep > 0)
      return in.replies.push_back(At(WhenFired(usual + timer, replied) + About(work), connection));
    const bool after_reply = waits || (timer > 0 && replied < usual + timer);
    const Offset work_begins = after_reply ? replied : usual + timer;
    in.replies.push_back(At(work_begins + About(after_reply || timer == 0 ? work : 0), connection));
  }
};

// Takes the times of `outputs` for when they are due. They leave when an input of the span, held or not, next
// wakes the loop, or else at its next tick.
inline void RunByPollingLoop(const HostSpan& span, Offset period, std::vector<Message>& outputs) {
  constexpr Offset kWork = 100;
  std::vector<Offset> wakes;
  for (Offset tick = 0; tick <= 2 * kWholeSpan; tick += period) wakes.push_back(tick);
  for (const Trial& request : span.channels[0].trials) wakes.push_back(request.at + request.coin.held_us);
  for (const Message& reply : span.channels[1].replies) wakes.push_back(reply.at);
  std::ranges::sort(wakes);
  for (Message& output : outputs) output.at = *std::ranges::lower_bound(wakes, output.at) + kWork;
  std::ranges::stable_sort(outputs, {}, &Message::at);
}

// kFront forgets its call, and sets a timer for its answer, which is due before the reply comes.
inline void AnswerByPollingLoop(HostSpan& span) {
  span.channels[0].replies = span.channels[1].requests;
  for (Message& answer : span.channels[0].replies) answer.at += 200;
  RunByPollingLoop(span, 50 * kMillisecond, span.channels[0].replies);
}

}  // namespace ripplemap
