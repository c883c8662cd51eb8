#include "plumbing/base/stop_signal.h"

#include <semaphore.h>

#include <csignal>
#include <thread>

#include "plumbing/base/clock.h"

namespace ripplemap {
namespace {

sem_t signalled;  // sem_post is one of the few calls that a signal handler may make

std::stop_token InstallHandlers() {
  sem_init(&signalled, 0, 0);
  std::stop_source source;
  std::thread([source] {
    while (sem_wait(&signalled) < 0) {
    }
    source.request_stop();
  }).detach();
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { sem_post(&signalled); });
  std::signal(SIGPIPE, SIG_IGN);
  return source.get_token();
}

}  // namespace

std::stop_token StopOnSignal() {
  static const std::stop_token kToken = InstallHandlers();
  return kToken;
}

void WaitForStop(const std::stop_token& stop) {
  while (SleepFor(kDay, stop)) {
  }
}

}  // namespace ripplemap
