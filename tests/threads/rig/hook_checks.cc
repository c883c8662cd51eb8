#include "tests/threads/rig/hook_checks.h"

#include <sys/socket.h>
#include <sys/time.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "roles/agent/threads/thread_hooks.h"
#include "tests/threads/rig/rig.h"

namespace ripplemap {
namespace {

using std::chrono::milliseconds;
using Events = std::vector<ThreadEvent>;

class Watch {
 public:
  Watch() {
    hooks_.Follow(std::array{ListProcesses().self}, UINT32_MAX);
    for (; !hooks_.attached(); std::this_thread::sleep_for(milliseconds(10))) hooks_.Poll();
  }

  // The events of that kind during `act`. It is done again if any were lost.
  Events During(ThreadEventKind kind, const std::function<void()>& act) {
    do {
      hooks_.Poll();
      events_.clear();
      lost_ = false;
      act();
      hooks_.Poll();
    } while (lost_);
    std::erase_if(events_, [&](const ThreadEvent& event) { return event.kind != kind; });
    return events_;
  }

 private:
  Events events_;
  bool lost_ = false;
  threads::ThreadHooks hooks_{{.begin = [](uint16_t, uint32_t) {},
                               .end = [](uint16_t) {},
                               .add = [this](const ThreadEvent& event) { events_.push_back(event); },
                               .note_gaps = [this](uint16_t, uint32_t) { lost_ = true; }}};
};

void Send(const Descriptor& end) { CheckSystem(write(end.get(), "four", 4), "sending"); }

void Receive(const Descriptor& end, size_t bytes) {
  std::array<char, 4> text{};
  CheckSystem(read(end.get(), text.data(), bytes), "receiving");
}

bool AMessageKeepsItsArrivalThroughSendsAndReads(Watch& watch) {
  constexpr milliseconds kUnread(500);
  const Events reads = watch.During(kSocketReads, [&] {
    const auto [client, server] = ConnectOverLoopback();
    Send(server);
    std::this_thread::sleep_for(kUnread);
    Send(client);
    Receive(client, 1);
    Receive(client, 3);
  });
  return reads.size() == 2 && reads[0].instant == reads[1].instant && reads[0].instant != 0 &&
         std::chrono::nanoseconds(reads[0].time - reads[0].instant) > kUnread / 2;
}

bool AReadOfManyMessagesHasTheNameOfItsFirstByte(Watch& watch) {
  const Events reads = watch.During(kSocketReads, [] {
    const auto [client, server] = ConnectOverLoopback();
    Send(server);
    Receive(client, 1);
    std::array<char, 3> text{};
    iovec part{text.data(), text.size()};
    mmsghdr message{.msg_hdr = {.msg_iov = &part, .msg_iovlen = 1}};
    CheckSystem(recvmmsg(client.get(), &message, 1, 0, nullptr), "receiving");
  });
  return reads.size() == 2 && reads[1].name == reads[0].name + 1;
}

bool AServerIsKnownWithoutABacklog(Watch& watch) {
  return std::ranges::all_of(std::array{AF_INET, AF_INET6}, [&](int family) {
    const Events sends = watch.During(kSocketSends, [&] {
      for (const Descriptor& end : ConnectOverLoopback(family, 0)) Send(end);
    });
    return sends.size() == 2 && sends[0].how == kTcpClient && sends[1].how == kTcpServer;
  });
}

bool ASocketClosesWhenItCanTakeInNoMore(Watch& watch) {
  const std::array<Descriptor, 2> ends = ConnectOverLoopback();
  const auto closes = [&](const std::function<void(int)>& act) {
    return !watch.During(kSocketCloses, [&] { act(ends[0].get()); }).empty();
  };
  return !closes([](int fd) { shutdown(fd, SHUT_WR); }) && closes([](int fd) { shutdown(fd, SHUT_RDWR); }) &&
         closes([&](int fd) { dup2(ends[1].get(), fd); });
}

bool EachPeriodOfASignalsTimerIsSeen(Watch& watch) {
  constexpr size_t kPeriods = 3;
  struct sigaction ignore {};
  ignore.sa_handler = [](int) {};
  CheckSystem(sigaction(SIGALRM, &ignore, nullptr), "handling alarms");
  const auto is_seen = [&](const std::function<void(bool)>& run) {
    const auto wait = [&] {
      run(true);
      for (size_t i = 0; i < kPeriods; ++i) pause();
      run(false);
    };
    return watch.During(kTimerIsSet, wait).size() > kPeriods;
  };
  timer_t posix{};
  CheckSystem(timer_create(CLOCK_MONOTONIC, nullptr, &posix), "making a timer");
  const auto by_interval = [](bool on) {
    const timeval period{.tv_usec = on ? 20'000 : 0};
    const itimerval setting{period, period};
    CheckSystem(setitimer(ITIMER_REAL, &setting, nullptr), "setting a timer");
  };
  const auto by_posix = [&](bool on) {
    const timespec period{.tv_nsec = on ? 20'000'000 : 0};
    const itimerspec setting{period, period};
    CheckSystem(timer_settime(posix, 0, &setting, nullptr), "setting a timer");
  };
  return is_seen(by_interval) && is_seen(by_posix);
}

}  // namespace

void CheckHooks() {
  Watch watch;
  std::string failures;
  const auto expect = [&](bool (*check)(Watch&), std::string_view failure) {
    if (!check(watch)) (failures += failure) += '\n';
  };
  expect(AMessageKeepsItsArrivalThroughSendsAndReads, "a read gives the wrong time of arrival");
  expect(AReadOfManyMessagesHasTheNameOfItsFirstByte, "recvmmsg() gives the wrong name");
  expect(AServerIsKnownWithoutABacklog, "a client and a server with no backlog are mixed up");
  expect(ASocketClosesWhenItCanTakeInNoMore, "shutdown() or dup2() is misread");
  expect(EachPeriodOfASignalsTimerIsSeen, "a repeating signal's timer is missed");
  if (!failures.empty()) throw Error("{}", failures);
}

}  // namespace ripplemap
