#include "roles/agent/owners/tenants.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "formats/records/port_proxy.h"
#include "formats/records/program.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/agent/kernel/plan_sockets.h"

namespace ripplemap {
namespace {

constexpr int kTenantsFormat = 2;
constexpr int kFormatWithCutLines = 1;
constexpr size_t kMostTenants = 16;  // of one socket. The catalog's pattern may fit any number
// An operator may apply the catalog ahead of the deployment that it describes.
constexpr Micros kTimeToLeave = kHour;

bool IsAmong(const Workload& workload, const std::vector<Workload>& list) {
  return std::ranges::any_of(list, [&](const Workload& other) { return other.MayBe(workload); });
}

}  // namespace

Tenants::Tenants(std::filesystem::path file) : file_(std::move(file)) {
  if (file_.empty() || !std::filesystem::exists(file_)) return;
  try {
    Load();
  } catch (const std::exception& error) {
    sockets_.clear();
    LogWarning("learning anew which workload has each socket",
               {{"file", file_.string()}, {"cause", error.what()}});
  }
  Index();
}

void Tenants::Load() {
  const auto saved = nlohmann::json::parse(ReadFile(file_));
  const bool lines_were_cut = saved.at("format") == kFormatWithCutLines;
  if (saved.at("format") != kTenantsFormat && !lines_were_cut) throw Error("it is in another format");
  for (const auto& entry : saved.at("sockets")) {
    Socket socket = {.service = entry.at("service"),
                     .listed = {ReadAddress(entry.at("address")), entry.at("port"), entry.at("udp")},
                     .is_hosts = entry.at("is_hosts"),
                     .answered = entry.at("answered"),
                     .exact = entry.at("exact")};
    for (const auto& tenant : entry.at("tenants"))
      socket.tenants.push_back({tenant.at("place"), tenant.at("program")});
    // Its script may be known now, which would make it a stranger at its own socket.
    if (lines_were_cut)
      std::erase_if(socket.tenants, [](const Workload& tenant) { return tenant.program.ends_with('?'); });
    sockets_.emplace(socket.service, std::move(socket));
  }
}

void Tenants::Save() {
  if (writing_.valid()) {
    if (writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    const bool news = std::exchange(unsaved_, true);
    writing_.get();
    unsaved_ = news;
  }
  if (!unsaved_ || file_.empty()) return;
  nlohmann::json sockets = nlohmann::json::array();
  for (const auto& [service, socket] : sockets_) {
    if (socket.tenants.empty()) continue;
    nlohmann::json tenants = nlohmann::json::array();
    for (const Workload& tenant : socket.tenants)
      tenants.push_back({{"place", tenant.place}, {"program", tenant.program}});
    sockets.push_back({{"service", service},
                       {"address", socket.listed.address.ToString()},
                       {"port", socket.listed.port},
                       {"udp", socket.listed.udp},
                       {"is_hosts", socket.is_hosts},
                       {"answered", socket.answered},
                       {"exact", socket.exact},
                       {"tenants", tenants}});
  }
  // A sync can take seconds, in which the agent would miss events.
  writing_ = std::async(std::launch::async, WriteFileDurably, file_,
                        nlohmann::json{{"format", kTenantsFormat}, {"sockets", sockets}}.dump(), kSecretFile);
  unsaved_ = false;
}

void Tenants::Index() {
  by_port_.clear();
  for (auto& [service, socket] : sockets_) by_port_[socket.listed.port].push_back(&socket);
}

void Tenants::SetPlan(const pb::HostPlan& plan, Micros now) {
  // A collector that has yet to hear from a leader has nothing to list.
  if (plan.instances().empty()) return;
  std::map<ListenerRecord, const Socket*> before;
  for (const auto& [service, socket] : sockets_) before[socket.listed] = &socket;
  std::multimap<ServiceId, Socket> next;
  std::map<ServiceId, pb::Catalog::Program> programs;
  for (const pb::InstancePlan& instance : plan.instances()) {
    if (!instance.leases().empty()) continue;
    programs[instance.service()] = instance.program();
    for (const pb::InstancePlan::Socket& entry : instance.listeners()) {
      PlanSockets one;
      *one.Add() = entry;
      for (const ListenerRecord& listed : ReadSockets(one)) {
        Socket socket = {.service = instance.service(), .listed = listed};
        const auto old = before.find(listed);
        if (old != before.end() && old->second->service == socket.service) {
          socket = *old->second;
          before.erase(old);
        } else if (old != before.end()) {
          socket.leaving = old->second->tenants;
          socket.leaving_until = now + kTimeToLeave;
        }
        socket.is_hosts = !entry.container() && !entry.shared();
        next.emplace(socket.service, std::move(socket));
      }
    }
  }
  unsaved_ |= !before.empty();
  sockets_ = std::move(next);
  programs_ = std::move(programs);
  Index();
}

bool Tenants::IsKnownTo(ServiceId service, const Workload& workload) const {
  const auto [first, end] = sockets_.equal_range(service);
  return std::any_of(first, end, [&](const auto& entry) { return IsAmong(workload, entry.second.tenants); });
}

bool Tenants::HasTcpTenant(ServiceId service) const {
  const auto [first, end] = sockets_.equal_range(service);
  return std::any_of(first, end, [](const auto& entry) {
    return !entry.second.listed.udp && !entry.second.tenants.empty();
  });
}

bool Tenants::Knows(ServiceId service) const {
  const auto [first, end] = sockets_.equal_range(service);
  return std::any_of(first, end, [](const auto& entry) { return entry.second.answered; });
}

bool Tenants::Admit(const Candidate& candidate, bool exact, Socket& socket, Micros now) {
  const bool known = IsAmong(candidate.workload, socket.tenants);
  const bool handed_over = !known && now < socket.leaving_until && socket.tenants.size() == 1 &&
                           IsAmong(socket.tenants[0], socket.leaving);
  const bool first = socket.tenants.empty() || (candidate.answered && !socket.answered) || handed_over;
  if (!first && known) return true;
  const auto program = programs_.find(socket.service);
  const bool named = program != programs_.end() && (IsProgram(program->second, candidate.owner) ||
                                                    candidate.workload.RunsScript(program->second.command()));
  if (!first && !named && !IsKnownTo(socket.service, candidate.workload)) return false;
  // One that has ended may have had the socket under an earlier catalog.
  if (!candidate.running) return true;
  if (first) {
    socket.tenants.clear();
    socket.answered = candidate.answered;
    socket.exact = exact;
  }
  if (socket.tenants.size() == kMostTenants) socket.tenants.erase(socket.tenants.begin());
  socket.tenants.push_back(candidate.workload);
  unsaved_ = true;
  return true;
}

std::vector<Tenants::Standing> Tenants::Judge(const Candidate& candidate, Micros now) {
  std::vector<Standing> standings;
  if (IsPortProxy(candidate.owner)) return standings;
  for (const ListenerRecord& listener : candidate.owner.listeners) {
    const auto on_port = by_port_.find(listener.port);
    if (on_port == by_port_.end()) continue;
    for (Socket* socket : on_port->second) {
      const ListenerRecord& listed = socket->listed;
      const bool exact = listener == listed;
      const bool covered = listener.udp == listed.udp && socket->is_hosts &&
                           (listener.address == Address() || listed.address == Address());
      if (!exact && !covered) continue;
      // Any client's UDP socket may have a TCP service's number, and one on every address gets only what no
      // other has asked for.
      if (listed.udp && (HasTcpTenant(socket->service) || (socket->exact && !exact))) continue;
      standings.push_back({socket->service, listed, !Admit(candidate, exact, *socket, now)});
    }
  }
  return standings;
}

}  // namespace ripplemap
