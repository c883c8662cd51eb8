#include "roles/controller/sources/report_changes.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include "engine/catalog/pods.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::RepeatedPtrField;
using google::protobuf::util::MessageDifferencer;

bool IsPort(uint32_t port) { return port > 0 && port <= UINT16_MAX; }

std::string FlawOf(const RepeatedPtrField<std::string>& addresses) {
  const auto bad =
      std::ranges::find_if(addresses, [](const std::string& text) { return !Address::Parse(text); });
  return bad == addresses.end() ? "" : fmt::format("{:?} is not an IP address", *bad);
}

std::string FlawOf(const pb::SourceHost& host) {
  if (host.name().empty()) return "it has no name";
  for (const std::string& range : host.pod_ranges()) {
    if (!ParsePodRange(range)) return fmt::format("{:?} is not a range of addresses", range);
  }
  return FlawOf(host.addresses()).empty() ? FlawOf(host.gateways()) : FlawOf(host.addresses());
}

std::string FlawOf(const pb::Workload& workload) {
  if (workload.name().empty()) return "it has no name";
  for (const pb::Workload::Shared& shared : workload.shared()) {
    if (!IsPort(shared.port()) || !(shared.address().empty() || Address::Parse(shared.address())))
      return fmt::format("{:?} with port {} is no socket", shared.address(), shared.port());
  }
  return std::ranges::all_of(workload.ports(), IsPort, &pb::WorkloadPort::port) ? ""
                                                                                : "a port is out of range";
}

std::string FlawOf(const pb::WorkloadInstance& instance) {
  if (instance.id().empty() || instance.workload().empty() || instance.host().empty())
    return "it lacks its ID, its workload or its host";
  if (IsKnownByPorts(instance) && instance.host_ports().empty())
    return "nothing says which processes are its own";
  if (!std::ranges::all_of(instance.host_ports(), IsPort, &pb::WorkloadPort::port))
    return "a port is out of range";
  return FlawOf(instance.addresses());
}

std::string SubjectOf(const pb::SourceHost& host) { return fmt::format("host {:?}", host.name()); }
std::string SubjectOf(const pb::Workload& workload) { return fmt::format("workload {:?}", workload.name()); }
std::string SubjectOf(const pb::WorkloadInstance& instance) {
  return fmt::format("instance {:?}", instance.id());
}

// A node's agent may have joined as a plain host's does, but only its cluster knows of its pods.
bool Outranks(const pb::SourceHost& host, const pb::SourceHost& other) {
  return host.kubernetes() && !other.kubernetes();
}
bool Outranks(const google::protobuf::Message& /*entry*/, const google::protobuf::Message& /*other*/) {
  return false;
}

class Changes {
 public:
  Changes(const pb::SourceReport& report, const LeaseBook& book, ReportTimes times, pb::Leases& changes,
          std::map<std::string, std::string>& flaws)
      : report_(report),
        book_(book),
        now_(times.now),
        last_seen_(std::min(times.last_seen, times.now)),
        changes_(changes),
        flaws_(flaws) {}

  // `gone` has their keys.
  template <typename Message>
  void Add(RepeatedPtrField<Message>& told, std::set<std::string> gone,
           const LeaseBook::Shelf<Message>& shelf, RepeatedPtrField<Message>& changed) {
    for (auto entry = shelf.entries.begin(); report_.whole() && entry != shelf.entries.end(); ++entry)
      gone.insert(gone.end(), entry->first);
    for (Message& entry : told) {
      entry.set_source(report_.source());
      const Message* before = shelf.Find(LeaseBook::KeyOf(entry));
      if (!Admits(entry, before)) continue;
      gone.erase(LeaseBook::KeyOf(entry));
      Date(entry, before);
      if (entry.end_us() != 0 && entry.end_us() < book_.kept_from() && before == nullptr) continue;
      if (before == nullptr || !MessageDifferencer::Equals(*before, entry)) *changed.Add() = std::move(entry);
    }
    for (const std::string& key : gone) {
      const Message* before = shelf.Find(key);
      if (before == nullptr || before->end_us() != 0 || before->source() != report_.source()) continue;
      Message ended = *before;
      ended.set_end_us(EndOf(ended));
      Date(ended, before);
      *changed.Add() = std::move(ended);
    }
  }

 private:
  template <typename Message>
  bool Admits(const Message& entry, const Message* before) {
    std::string flaw = FlawOf(entry);
    if (before != nullptr && before->end_us() == 0 && before->source() != entry.source() &&
        !Outranks(entry, *before)) {
      if (Outranks(*before, entry)) return false;
      flaw = fmt::format("{} has one of that name", before->source());
    }
    if (flaw.empty()) {
      if (!flaws_.empty()) flaws_.erase(SubjectOf(entry));
      return true;
    }
    flaws_[SubjectOf(entry)] = flaw;
    return false;
  }

  // Any other may have had an instance's place since it was last seen.
  Micros EndOf(const pb::WorkloadInstance& gone) const {
    return std::min(std::max(last_seen_, gone.start_us() + 1), now_);
  }
  Micros EndOf(const google::protobuf::Message& /*gone*/) const { return now_; }

  static void Date(pb::SourceHost& /*host*/, const pb::SourceHost* /*before*/) {}

  void Date(pb::Workload& workload, const pb::Workload* before) const {
    using Shared = pb::Workload::Shared;
    const auto socket = [](const Shared& s) {
      return std::tuple(s.address(), s.port(), s.udp(), s.target_port());
    };
    std::map<decltype(socket(Shared())), Shared> fresh;
    if (workload.end_us() == 0) {
      for (const Shared& shared : workload.shared()) {
        if (shared.end_us() == 0) (fresh[socket(shared)] = shared).set_start_us(now_);
      }
    }
    workload.clear_shared();
    for (Shared shared : (before == nullptr ? pb::Workload::default_instance() : *before).shared()) {
      if (shared.end_us() == 0 && fresh.erase(socket(shared)) == 0) shared.set_end_us(now_);
      if (LeaseTerm::Of(shared).end >= book_.kept_from()) *workload.add_shared() = shared;
    }
    for (auto& [key, shared] : fresh) {
      if (before == nullptr && report_.whole()) shared.clear_start_us();  // it was there before the watch
      *workload.add_shared() = shared;
    }
  }

  // An instance that gives up a place leaves a lease of its own behind, for the records from before.
  void Date(pb::WorkloadInstance& instance, const pb::WorkloadInstance* before) {
    const Micros told_start = instance.start_us();
    if (told_start == 0) instance.set_start_us(now_);
    if (before == nullptr) return;
    if (instance.end_us() != 0 && instance.addresses().empty())
      *instance.mutable_addresses() = before->addresses();
    if (instance.end_us() != 0 && before->end_us() != 0) instance.set_end_us(before->end_us());
    if (GoesOn(*before, instance)) {
      // A pod may wait for any time, while others have the address or the port that it then gets.
      const bool may_have_waited = !before->pod_uid().empty() && before->addresses().empty();
      return instance.set_start_us(may_have_waited ? std::max(told_start, before->start_us())
                                                   : before->start_us());
    }
    pb::WorkloadInstance& past = *changes_.add_instances() = *before;
    past.set_id(fmt::format("{}@{}", before->id(), before->start_us()));
    if (past.end_us() == 0) past.set_end_us(now_);
    instance.set_start_us(std::max(instance.start_us(), past.end_us()));
  }

  static bool GoesOn(const pb::WorkloadInstance& before, const pb::WorkloadInstance& after) {
    const auto keeps_address = [&](const std::string& address) {
      return std::ranges::count(after.addresses(), address) > 0;
    };
    const auto keeps_port = [&](const pb::WorkloadPort& port) {
      return std::ranges::any_of(after.host_ports(),
                                 [&](const auto& kept) { return MessageDifferencer::Equals(kept, port); });
    };
    return (before.end_us() == 0 || after.end_us() != 0) && before.workload() == after.workload() &&
           before.host() == after.host() && std::ranges::all_of(before.addresses(), keeps_address) &&
           std::ranges::all_of(before.host_ports(), keeps_port);
  }

  const pb::SourceReport& report_;
  const LeaseBook& book_;
  const Micros now_;
  const Micros last_seen_;
  pb::Leases& changes_;
  std::map<std::string, std::string>& flaws_;
};

}  // namespace

void AddChanges(pb::SourceReport report, const LeaseBook& book, ReportTimes times, pb::Leases& changes,
                std::map<std::string, std::string>& flaws) {
  if (report.whole()) flaws.clear();
  std::set<std::string> gone_instances;
  pb::WorkloadInstance gone;
  gone.set_source(report.source());
  for (const std::string& id : report.gone_instances()) {
    gone.set_id(id);
    gone_instances.insert(LeaseBook::KeyOf(gone));
    flaws.erase(SubjectOf(gone));
  }
  Changes adder(report, book, times, changes, flaws);
  adder.Add(*report.mutable_hosts(), {report.gone_hosts().begin(), report.gone_hosts().end()}, book.hosts(),
            *changes.mutable_hosts());
  adder.Add(*report.mutable_workloads(), {report.gone_workloads().begin(), report.gone_workloads().end()},
            book.workloads(), *changes.mutable_workloads());
  adder.Add(*report.mutable_instances(), std::move(gone_instances), book.instances(),
            *changes.mutable_instances());
}

}  // namespace ripplemap::controller
