#include "roles/controller/members/source.h"

#include <list>
#include <mutex>

#include "engine/catalog/lease_index.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "plumbing/tasks/repeater.h"
#include "proto/membership.grpc.pb.h"
#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kPause = 500 * kMillisecond;
constexpr Micros kRelayPause = 5 * kSecond;
constexpr Micros kTimeout = 10 * kSecond;

bool HasHadAgentsSource(const Catalog& catalog) {
  return catalog.leases() && catalog.leases()->sources.contains(kAgentsSource);
}

void NoteSilences(const std::map<std::string, Micros>& silences, pb::Catalog& catalog) {
  for (pb::Catalog::Host& host : *catalog.mutable_hosts()) {
    if (silences.contains(host.name())) host.set_silent_since_us(silences.at(host.name()));
  }
}

}  // namespace

LeaseSource AgentsSource(std::map<std::string, std::shared_ptr<WatchedChannel>> controllers,
                         std::map<std::string, SiteClient>& sites, std::function<pb::Policy()> policy,
                         AmendCatalog amend) {
  return [controllers = std::move(controllers), &sites, policy = std::move(policy), amend = std::move(amend)](
             SourceSink& sink, const std::stop_token& stop) {
    std::mutex mutex;
    Adopter adopter(*sink.catalog(), sink.Now());
    // Whatever can wait has a thread, since detectors wait for this one.
    std::list<Repeater> helpers;
    for (const auto& controller : controllers) {
      helpers.emplace_back(kSecond, [&, link = controller.second,
                                     cursor = pb::HostNews::Cursor()](const std::stop_token& end) mutable {
        const auto context = Within(kTimeout);
        const std::stop_callback cancel(end, [&] { context->TryCancel(); });
        pb::HostNews news;
        if (!pb::Membership::Stub(link->channel()).GetHostNews(context.get(), cursor, &news).ok()) return;
        cursor = news.cursor();
        const std::scoped_lock lock(mutex);
        for (const auto& host : news.hosts())
          adopter.Hear(host.name(), host.report(), sink.Now() - host.age_us());
      });
    }
    for (auto& site : sites) {
      helpers.emplace_back(kRelayPause, [&, client = &site.second](const std::stop_token&) {
        for (const pb::AgentState& agent : client->Agents()) {
          pb::HostSurvey survey;
          if (agent.health().survey().empty() || agent.silent_for_us() > Adopter::kDoubtAfter ||
              !survey.ParseFromString(agent.health().survey()))
            continue;
          const std::scoped_lock lock(mutex);
          adopter.Hear(agent.host(), survey, sink.Now() - agent.silent_for_us());
        }
      });
    }
    helpers.emplace_back(kMinute, [&](const std::stop_token&) {
      std::unique_lock lock(mutex);
      const std::map<std::string, Micros> silences = adopter.silences();
      lock.unlock();
      try {
        if (!silences.empty()) amend([&](pb::Catalog& catalog) { NoteSilences(silences, catalog); });
      } catch (const std::exception& error) {
        LogWarning("can't note which hosts are silent", {{"cause", error.what()}});
      }
    });
    helpers.emplace_back(kSecond, [&](const std::stop_token&) {
      std::unique_lock lock(mutex);
      const InstanceTable unsaved = adopter.unsaved();
      lock.unlock();
      try {
        if (!unsaved.empty())
          amend([&](pb::Catalog& catalog) { SaveInstances(unsaved, policy(), *sink.catalog(), catalog); });
      } catch (const std::exception& error) {
        LogWarning("can't save the table of instances", {{"cause", error.what()}});
      }
    });

    for (bool has_spoken = false; SleepFor(kPause, stop);) {
      const pb::Policy budgets = policy();
      const std::scoped_lock lock(mutex);
      pb::SourceReport report = adopter.Step(*sink.catalog(), budgets, sink.Now());
      if (!has_spoken && report.hosts().empty() && report.workloads().empty() &&
          !HasHadAgentsSource(*sink.catalog()))
        continue;
      report.set_whole(!std::exchange(has_spoken, true));
      sink.Report(std::move(report));
    }
  };
}

}  // namespace ripplemap::controller
