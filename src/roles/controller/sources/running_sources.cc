#include "roles/controller/sources/running_sources.h"

#include "plumbing/base/clock.h"
#include "roles/controller/sources/adoption.h"

namespace ripplemap::controller {
namespace {

// Names that come together share a version of the catalog.
constexpr Micros kPause = 2 * kSecond;

}  // namespace

std::list<Repeater> RunSources(std::span<const LeaseSource> sources, LeaseDesk& desk,
                               const AmendCatalog& amend) {
  std::list<Repeater> threads;
  for (const LeaseSource& source : sources)
    threads.emplace_back(kPause, std::bind_front(source, std::ref(desk)));
  const auto adopt = [&, began = desk.Now(), steady = SystemClock().Steady()](const std::stop_token&) {
    const pb::Catalog entries = desk.EntriesToAdopt();
    if (entries.ByteSizeLong() == 0) return;
    const Micros forgotten = ForgottenBefore(began, SystemClock().Steady() - steady, desk.Now());
    amend([&](pb::Catalog& catalog) { AdoptEntries(entries, catalog, forgotten); });
  };
  threads.emplace_back(kPause, adopt);
  return threads;
}

}  // namespace ripplemap::controller
