#include "roles/agent/owners/tenants.h"

#include <xxhash.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "formats/records/port_proxy.h"
#include "formats/records/program.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/owners/process_tree.h"

namespace ripplemap {
namespace {

constexpr int kTenantsFormat = 3;
constexpr int kFormatWithoutLaunches = 2;
constexpr int kFormatWithCutLines = 1;
constexpr size_t kMostTenants = 16;  // of one socket. The catalog's pattern may fit any number
// An operator may apply the catalog ahead of the deployment that it describes.
constexpr Micros kTimeToLeave = kHour;
// A new leader doesn't know of a namesake whose host is down, and that is when it may move here.
constexpr Micros kMemoryOfNamesake = kDay;
// Of two programs that were both there before the agent, either may be the first to answer.
constexpr Micros kTimeToFindAll = kMinute;
constexpr Micros kForEver = std::numeric_limits<Micros>::max();

bool IsAmong(const Workload& workload, const std::vector<Workload>& list) {
  return std::ranges::any_of(list, [&](const Workload& other) { return other.MayBe(workload); });
}

}  // namespace

Tenants::Tenants(std::filesystem::path file) : file_(std::move(file)) {
  const std::optional<std::string> saved = file_.empty() ? std::nullopt : ReadIfPresent(file_);
  if (!saved) return;
  try {
    Load(*saved);
  } catch (const std::exception& error) {
    sockets_.clear();
    LogWarning("learning anew which workload has each socket",
               {{"file", file_.string()}, {"cause", error.what()}});
  }
  Index();
}

// Releases up to 0.5.0 gave a TCP service's bare port to any program that had it for UDP.
void Tenants::EvictNeighbours() {
  for (auto& [service, socket] : sockets_) {
    const std::vector<Socket*> twins = TwinsOf(socket);
    if (!socket.listed.udp || std::ranges::none_of(twins, &Socket::answered)) continue;
    std::erase_if(socket.tenants, [&](const Workload& tenant) {
      return std::ranges::none_of(twins, [&](const Socket* twin) { return IsAmong(tenant, twin->tenants); });
    });
    socket.answered &= !socket.tenants.empty();
  }
}

void Tenants::Load(const std::string& text) {
  const auto saved = nlohmann::json::parse(text);
  const int format = saved.at("format");
  if (format < kFormatWithCutLines || format > kTenantsFormat) throw Error("it is in another format");
  for (const auto& entry : saved.at("sockets")) {
    Socket socket = {.service = entry.at("service"),
                     .listed = {ReadAddress(entry.at("address")), entry.at("port"), entry.at("udp")},
                     .is_hosts = entry.at("is_hosts"),
                     .answered = entry.at("answered"),
                     .exact = entry.at("exact"),
                     .namesake_until = entry.value("has_namesake", false) ? kForEver : 0};
    for (const auto& tenant : entry.at("tenants")) {
      socket.tenants.push_back({tenant.at("place"), tenant.at("program")});
      if (format <= kFormatWithoutLaunches) continue;
      socket.tenants.back().launch = {tenant.at("container"), tenant.at("folder"), tenant.at("arguments"),
                                      tenant.at("started_ns")};
    }
    // Its script may be known now, which would make it a stranger at its own socket.
    if (format == kFormatWithCutLines) std::erase_if(socket.tenants, std::mem_fn(&Workload::LacksScript));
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
    for (const auto& [place, program, launch] : socket.tenants) {
      tenants.push_back({{"place", place},
                         {"program", program},
                         {"container", launch.container},
                         {"folder", launch.folder},
                         {"arguments", launch.arguments},
                         {"started_ns", launch.started_ns}});
    }
    sockets.push_back({{"service", service},
                       {"address", socket.listed.address.ToString()},
                       {"port", socket.listed.port},
                       {"udp", socket.listed.udp},
                       {"is_hosts", socket.is_hosts},
                       {"answered", socket.answered},
                       {"exact", socket.exact},
                       {"has_namesake", socket.namesake_until != 0},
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
        socket.bare = entry.protocol() == pb::Catalog::Listener::BOTH;
        const bool has_namesake = std::ranges::count(plan.namesakes(), socket.service) > 0;
        unsaved_ |= has_namesake && socket.namesake_until == 0;
        socket.namesake_until =
            has_namesake ? kForEver : std::min(socket.namesake_until, now + kMemoryOfNamesake);
        next.emplace(socket.service, std::move(socket));
      }
    }
  }
  unsaved_ |= !before.empty();
  sockets_ = std::move(next);
  programs_ = std::move(programs);
  Index();
  EvictNeighbours();
}

void Tenants::ReportCommands(pb::AgentHealth& health) const {
  std::set<std::pair<ServiceId, std::string>> lines;
  for (const auto& [service, socket] : sockets_) {
    for (const Workload& tenant : socket.tenants) {
      if (!tenant.program.empty()) lines.emplace(service, tenant.place + "/" + tenant.program);
    }
  }
  for (const auto& [service, line] : lines) {
    pb::AgentHealth::Command& command = *health.add_commands();
    command.set_service(service);
    command.set_whole(XXH3_64bits(line.data(), line.size()));
    command.set_stem(XXH3_64bits(line.data(), std::min(line.size(), line.rfind(' '))));
  }
}

Tenants::Namesake Tenants::NamesakeOf(const Applicant& candidate, const Socket& socket,
                                      const Workload& tenant) const {
  const auto goes_by_command = [](const Workload& one) {
    return !one.program.empty() && one.launch.started_ns != 0;
  };
  if (!goes_by_command(tenant)) return Namesake::kNone;
  const Launch& launch = candidate.workload.launch;
  if (launch.started_ns == tenant.launch.started_ns) return Namesake::kNone;
  for (const Socket* other : candidate.others) {
    if (other->service == socket.service) continue;
    for (const Workload& rival : other->tenants) {
      if (goes_by_command(rival) && rival.MayBe(tenant) && !launch.SidesWith(tenant.launch, rival.launch))
        return Namesake::kHere;
    }
  }
  const bool may_be_anothers = socket.namesake_until != 0 || tenant.LacksScript();
  return may_be_anothers && !launch.Repeats(tenant.launch) ? Namesake::kElsewhere : Namesake::kNone;
}

Tenants::Standing Tenants::Recognise(const Applicant& candidate, const Socket& socket) const {
  const Standing welcome = {socket.service, socket.listed};
  Namesake namesake = Namesake::kNone;
  for (auto [own, end] = sockets_.equal_range(socket.service); own != end; ++own) {
    for (const Workload& tenant : own->second.tenants) {
      if (!tenant.MayBe(candidate.workload)) continue;
      namesake = NamesakeOf(candidate, own->second, tenant);
      if (namesake == Namesake::kNone) return welcome;
    }
  }
  const auto found = programs_.find(socket.service);
  if (found != programs_.end()) {
    const pb::Catalog::Program& program = found->second;
    const bool fits_both = namesake == Namesake::kHere && !program.command().empty();
    if (!fits_both &&
        (IsProgram(program, candidate.owner) || candidate.workload.RunsScript(program.command())))
      return welcome;
  }
  return {socket.service, socket.listed, true, namesake};
}

bool Tenants::HasTcpTenant(ServiceId service, Micros now) const {
  const auto [first, end] = sockets_.equal_range(service);
  return std::any_of(first, end, [now](const auto& entry) {
    return !entry.second.listed.udp && (!entry.second.tenants.empty() || now < entry.second.reserved_until);
  });
}

std::vector<Tenants::Socket*> Tenants::TwinsOf(const Socket& socket) const {
  std::vector<Socket*> twins = by_port_.at(socket.listed.port);
  std::erase_if(twins, [&](const Socket* other) {
    // Each of a service's containers is a workload of its own.
    const bool is_apart =
        other->listed.address != socket.listed.address && !(other->is_hosts && socket.is_hosts);
    return !socket.bare || other->service != socket.service || other->listed.udp == socket.listed.udp ||
           is_apart;
  });
  return twins;
}

bool Tenants::IsAt(const ListenerRecord& listener, const Socket& socket) {
  return listener == socket.listed ||
         (socket.is_hosts && (Covers(listener, socket.listed) || Covers(socket.listed, listener)));
}

void Tenants::Reserve(const OwnerRecord& owner, Micros now) {
  for (const ListenerRecord& listener : owner.listeners) {
    const auto on_port = by_port_.find(listener.port);
    if (listener.udp || on_port == by_port_.end()) continue;
    for (Socket* socket : on_port->second) {
      if (!IsAt(listener, *socket)) continue;
      socket->reserved_for = {.unit = owner.unit, .container = owner.container, .command = owner.command};
      socket->reserved_until = now + 2 * kSpanLength;
    }
  }
}

// Containers may share a name or a command line, so only the one that was there last counts.
Listeners Tenants::SocketsOf(const Workload& workload) const {
  Listeners found;
  for (const auto& [service, socket] : sockets_) {
    if (!socket.answered || !socket.exact || socket.tenants.empty()) continue;
    const Workload& last = socket.tenants.back();
    if (last.MayBe(workload) && (workload.launch.container.empty() || workload.launch.Repeats(last.launch)))
      found.insert(socket.listed);
  }
  return found;
}

bool Tenants::Knows(ServiceId service) const {
  const auto [first, end] = sockets_.equal_range(service);
  return std::any_of(first, end, [](const auto& entry) { return entry.second.answered; });
}

void Tenants::Remember(const Workload& workload, Socket& socket) {
  for (Workload& tenant : socket.tenants) {
    if (!tenant.MayBe(workload)) continue;
    if (workload.program.empty()) return;
    // Earlier formats have no launches, and earlier releases read less from the same arguments.
    const bool reread = tenant.launch.arguments == workload.launch.arguments &&
                        workload.launch.arguments != 0 && tenant.program != workload.program;
    if ((tenant.launch.started_ns == 0 || reread) && !tenant.program.empty()) {
      tenant = workload;
      unsaved_ = true;
    }
    if (!tenant.program.empty() && !workload.launch.Repeats(tenant.launch)) continue;
    // It tells only between twins, so it need not be saved until the second comes.
    tenant.launch.started_ns = workload.launch.started_ns;
    return;
  }
  if (socket.tenants.size() == kMostTenants) socket.tenants.erase(socket.tenants.begin());
  socket.tenants.push_back(workload);
  unsaved_ = true;
}

Tenants::Standing Tenants::Admit(const Applicant& candidate, bool exact, Socket& socket, Micros now) {
  if (now > socket.namesake_until) unsaved_ |= std::exchange(socket.namesake_until, 0) != 0;
  const bool handed_over = !IsAmong(candidate.workload, socket.tenants) && now < socket.leaving_until &&
                           !socket.tenants.empty() && IsAmong(socket.tenants.back(), socket.leaving);
  // Where nothing else tells, a number is its TCP server's.
  const std::vector<Socket*> twins = TwinsOf(socket);
  const auto bars = [&](const Socket* twin) {
    if (twin->listed.udp) return twin->answered && now >= twin->new_until;
    const OwnerRecord& owner = candidate.owner;
    const OwnerRecord names = {.unit = owner.unit, .container = owner.container, .command = owner.command};
    return !twin->tenants.empty() || (now < twin->reserved_until && twin->reserved_for != names);
  };
  const bool vacant = socket.tenants.empty() || (candidate.answered && !socket.answered) || handed_over;
  const bool barred = vacant && std::ranges::any_of(twins, bars) && !(handed_over && !socket.listed.udp);
  const bool first = vacant && !barred;
  const Standing standing = first ? Standing{socket.service, socket.listed} : Recognise(candidate, socket);
  // One that has ended may have had the socket under an earlier catalog.
  if (standing.stranger || !candidate.running) return standing;
  if (vacant) {
    socket.tenants.clear();
    socket.answered = candidate.answered;
    socket.exact = exact;
    socket.new_until = now + kTimeToFindAll;
  }
  for (Socket* twin : twins) {
    if (!first || !twin->listed.udp || IsAmong(candidate.workload, twin->tenants)) continue;
    twin->tenants.clear();
    twin->answered = false;
  }
  Remember(candidate.workload, socket);
  return standing;
}

std::vector<Tenants::Standing> Tenants::Judge(const Candidate& candidate, Micros now) {
  std::vector<Standing> standings;
  if (IsPortProxy(candidate.owner)) return standings;
  Applicant applicant{candidate};
  for (const auto& [service, socket] : sockets_) {
    const auto is_it = [&listed = socket.listed](const ListenerRecord& own) {
      return own.port == listed.port && (Covers(own, listed) || Covers(listed, own));
    };
    if (std::ranges::none_of(candidate.owner.listeners, is_it)) applicant.others.push_back(&socket);
  }
  std::vector<ListenerRecord> listeners = candidate.owner.listeners;
  std::ranges::stable_sort(listeners, {}, &ListenerRecord::udp);
  for (const ListenerRecord& listener : listeners) {
    const auto on_port = by_port_.find(listener.port);
    if (on_port == by_port_.end()) continue;
    for (Socket* socket : on_port->second) {
      const ListenerRecord& listed = socket->listed;
      const bool exact = listener == listed;
      if (!IsAt(listener, *socket)) continue;
      // A UDP socket on every address gets only what no other has asked for.
      if (listed.udp && socket->exact && !exact) continue;
      // Any client's may have a TCP service's number.
      if (listed.udp && !candidate.takes_datagrams && HasTcpTenant(socket->service, now) &&
          Recognise(applicant, *socket).stranger)
        continue;
      standings.push_back(Admit(applicant, exact, *socket, now));
    }
  }
  return standings;
}

}  // namespace ripplemap
