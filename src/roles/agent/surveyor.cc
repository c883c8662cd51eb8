#include "roles/agent/surveyor.h"

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "plumbing/node/check_ins.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/survey.h"

namespace ripplemap {
namespace {

constexpr size_t kMostAddresses = 256;
constexpr Micros kSettled = 10 * kMinute;

// A bridge with nothing but guests on it has an address that any other host may have too.
bool IsPrivateBridge(int index, const std::map<int, Link>& links) {
  return links.at(index).kind == "bridge" && std::ranges::none_of(links, [&](const auto& port) {
           return port.second.master == index && !port.second.to_container && port.second.kind != "tun";
         });
}

}  // namespace

Surveyor::Surveyor(const Node& node)
    : node_(node),
      survey_(std::make_unique<Survey>(node.config.name())),
      began_at_(SystemClock().Steady()),
      thread_(kSpanLength, [this](const std::stop_token&) {
        try {
          Step();
        } catch (const Error& error) {
          LogWarning("can't survey the host", {{"cause", error.what()}});
          node_.check_ins.ForgetHost();
        }
      }) {}

Surveyor::~Surveyor() = default;

void Surveyor::Add(const std::string& batch) {
  if (!node_.check_ins.adopts()) return;
  const absl::MutexLock lock(&mutex_);
  batches_.Add(batch);
}

void Surveyor::SetTraces(std::map<OwnerRecord, Traces> traces) {
  const absl::MutexLock lock(&mutex_);
  traces_ = std::move(traces);
}

void Surveyor::Step() {
  const Micros now = SystemClock().Steady();
  if (!node_.check_ins.adopts()) {
    began_at_ = now;
    return;
  }
  pb::HostSurvey report;
  std::set<Address> addresses;
  const std::map<int, Link> links = ListLinks();
  for (const auto& [index, link] : links) {
    const bool is_outward = link.up && !link.to_container && !IsPrivateBridge(index, links);
    for (const Address& address : link.addresses) {
      if (addresses.insert(address).second && is_outward && !address.IsLoopback() &&
          addresses.size() <= kMostAddresses)
        report.add_addresses(address.ToString());
    }
  }

  SurveyBatches batches;
  std::map<OwnerRecord, Traces> traces;
  {
    const absl::MutexLock lock(&mutex_);
    batches = std::exchange(batches_, {});
    traces = traces_;
  }
  survey_->Add(batches.Decode(), addresses, now, traces);
  for (pb::Sighted& program : survey_->Programs()) *report.add_programs() = std::move(program);
  for (pb::Sighted& program : survey_->Newcomers(now)) *report.add_newcomers() = std::move(program);
  report.set_settled(now - began_at_ > kSettled);
  node_.check_ins.SetHost(report);
}

}  // namespace ripplemap
