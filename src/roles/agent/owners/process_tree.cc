#include "roles/agent/owners/process_tree.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/owners/names.h"

namespace ripplemap {

struct ProcessTree::Process {
  struct Use {
    Micros last_held = 0;    // 0 for a socket that it has only answered from
    Micros last_served = 0;  // when it was last seen with a connection from it
    Micros lent_for = 0;     // the greatest age at which a child that runs another program has had it too
    bool answered = false;
    bool answered_by_copy = false;   // by a descendant that was only forked
    bool answered_by_other = false;  // by one that runs another program
    bool inherited = false;          // an ancestor had it too
    bool reusable = false;           // another process may have a socket of its own there
    std::map<Address, Micros> answered_at;
    std::map<ListenerRecord, std::pair<ListenerRecord, Micros>> names;  // for each alias, its last answer

    bool IsOwn() const { return answered || answered_by_copy; }
  };

  ProcessFacts facts{};
  uint64_t network = 0;
  Handle parent;
  std::string command;
  Invocation invocation;  // known once it has sent a packet itself
  std::map<ListenerRecord, Use> listeners;
  std::map<uint16_t, Micros> idle_udp_since;
  Listeners unused;
  std::vector<uint32_t> connections;  // sorted
  Micros last_alive = 0;
  Micros last_look = 0;
  Micros next_look = 0;
  bool running = true;
  bool takes_datagrams = false;
  bool listens_on_unix = false;
  bool supervisor = false;  // a descendant is a server of its own
};

namespace {

using Process = ProcessTree::Process;

constexpr Micros kLookPeriod = kSecond / 2;
constexpr Micros kRestPerFile = 100;  // about 300 times what it takes to look at one
constexpr size_t kMaxListeners = 1024;
constexpr size_t kMostAnsweringAddresses = 64;   // a transparent proxy has any number
constexpr Micros kLongestUdpCall = 3 * kSecond;  // for which a resolver may bind any port

// The parent, if the process was started by the program that the parent now runs, and in its cgroup.
Process* Starter(const Process& process) {
  Process* parent = process.parent.get();
  const bool started = parent != nullptr && parent->facts.id.cgroup == process.facts.id.cgroup &&
                       parent->facts.id.execs == process.facts.execs_at_fork;
  return started ? parent : nullptr;
}

// An orphan that the parent has only adopted may run the same interpreter, but has another stack.
bool IsCopyOf(const Process& process, const Process& parent) {
  return process.facts.id.execs == process.facts.execs_at_fork && process.facts.stack == parent.facts.stack;
}

Micros AgeAt(Micros time, const ProcessId& id) {
  return time - static_cast<Micros>(id.started_ns / kNanosPerMicro);
}

void MarkSupervisors(const Process& server) {
  for (Process* older = server.parent.get(); older != nullptr; older = older->parent.get())
    older->supervisor = true;
}

// How long a child has had a listener on which the process has yet to answer.
Micros LentFor(const Process& process) {
  Micros longest = 0;
  for (const auto& [listener, use] : process.listeners) {
    if (!use.IsOwn() && !use.inherited && !use.answered_by_other) longest = std::max(longest, use.lent_for);
  }
  return longest;
}

void AddListener(const ListenerRecord& listener, const Process::Use& use, ProcessTree::Owner& owner) {
  owner.listeners.insert(listener);
  for (const auto& [address, time] : use.answered_at)
    owner.answered_at[{address, listener.port, listener.udp}] = time;
  for (const auto& [name, answer] : use.names) {
    owner.listeners.insert(name);
    owner.names.insert(name);
  }
}

const ListenerRecord* FindHeld(const Process& process, const ListenerRecord& socket) {
  for (const ListenerRecord& name : {socket, ListenerRecord{.port = socket.port, .udp = socket.udp}}) {
    const auto found = process.listeners.find(name);
    if (found != process.listeners.end() && found->second.last_held != 0) return &found->first;
  }
  return nullptr;
}

}  // namespace

bool Covers(const ListenerRecord& listener, const ListenerRecord& socket) {
  return listener.port == socket.port && listener.udp == socket.udp &&
         (listener.address == Address{} || listener.address == socket.address);
}

ProcessTree::Handle ProcessTree::Add(std::span<const ProcessFacts> lineage, uint64_t network,
                                     const std::optional<Alias>& answered, Micros now,
                                     const Invocation& invocation) {
  Handle process;
  for (size_t generation = lineage.size(); generation-- > 0;) {
    const ProcessFacts& facts = lineage[generation];
    const ProcessId& id = facts.id;
    if (id.task == 0) continue;
    std::weak_ptr<Process>& slot = processes_[{id.task, id.started_ns, id.execs, id.cgroup, network}];
    Handle child = slot.lock();
    if (!child) {
      slot = child = std::make_shared<Process>(
          Process{.facts = facts, .network = network, .parent = process, .command = ReadName(facts.command)});
    }
    child->last_alive = std::max(child->last_alive, now);
    process = std::move(child);
  }
  if (process->invocation.files.empty()) process->invocation = invocation;
  Look(*process, now);
  if (process->parent) Look(*process->parent, now);
  if (answered) NoteAnswer(*process, *answered, now);
  return process;
}

void ProcessTree::NoteAnswer(Process& process, const Alias& answered, Micros now) {
  const ListenerRecord& socket = answered.first;
  const ListenerRecord& name = answered.second;
  const ListenerRecord* held = FindHeld(process, socket);
  if (held == nullptr && !process.listeners.contains(socket)) {
    process.next_look = 0;
    Look(process, now);
    held = FindHeld(process, socket);
    if (held == nullptr) NoteListener(process, socket, now);
  }
  const auto note_name = [&](Process::Use& use) {
    if (name != socket) {
      use.names[name] = {socket, now};
    } else if (use.answered_at.size() < kMostAnsweringAddresses || use.answered_at.contains(socket.address)) {
      use.answered_at[socket.address] = now;
    }
  };
  Process::Use& own = process.listeners[held != nullptr ? *held : socket];
  own.answered = true;
  note_name(own);
  answers_[{process.network, socket.port}].emplace(socket, process.facts.executable);
  if (name != socket || sockets_by_name_.contains({process.network, name}))
    sockets_by_name_[{process.network, name}] = socket;

  bool copy = true;
  for (const Process* younger = &process; younger->parent; younger = younger->parent.get()) {
    Process& older = *younger->parent;
    copy = copy && IsCopyOf(*younger, older);
    const ListenerRecord* listener = FindHeld(older, socket);
    if (listener == nullptr) continue;
    Process::Use& use = older.listeners.at(*listener);
    (copy ? use.answered_by_copy : use.answered_by_other) = true;
    if (copy) note_name(use);
    if (!copy && !use.IsOwn()) MarkSupervisors(*younger);
  }
}

void ProcessTree::Look(Process& process, Micros now) {
  if (!process.running || now < process.next_look) return;
  std::optional<ProcessView> view = inspect_(process.facts.id, process.network);
  process.running = view.has_value();
  if (!view) return;
  process.last_alive = process.last_look = now;
  process.listens_on_unix = view->listens_on_unix;
  process.takes_datagrams = view->takes_datagrams;
  std::erase_if(process.idle_udp_since,
                [&](const auto& port) { return !view->idle_udp_ports.contains(port.first); });
  for (const uint16_t port : view->idle_udp_ports) process.idle_udp_since.try_emplace(port, now);
  process.unused = std::move(view->unused);
  process.command = view->command;
  process.connections = std::move(view->connections);
  std::ranges::sort(process.connections);
  for (const ListenerRecord& listener : view->listeners) {
    if (!process.listeners.contains(listener)) NoteListener(process, listener, now);
    process.listeners[listener].last_held = now;
    process.listeners[listener].reusable = view->reusable.contains(listener);
  }
  for (const ListenerRecord& socket : view->served) {
    const ListenerRecord* held = FindHeld(process, socket);
    const auto use = process.listeners.find(held != nullptr ? *held : socket);
    if (use != process.listeners.end()) use->second.last_served = now;
  }
  std::erase_if(process.listeners, [&](const auto& entry) {
    const Process::Use& use = entry.second;
    return use.last_held != 0 && std::max(use.last_held, use.last_served) < now - kDrainTime;
  });
  const uint32_t files = view->file_count + LookAtChildren(process, view->children, now);
  process.next_look = now + std::max(kLookPeriod, files * kRestPerFile);
}

// A server that was given its listener sends nothing until its first request, so it is not in the tree.
uint32_t ProcessTree::LookAtChildren(Process& process, std::span<const ProcessId> children, Micros now) {
  const auto is_settled = [](const auto& entry) {
    return entry.second.IsOwn() || entry.second.answered_by_other;
  };
  if (std::ranges::all_of(process.listeners, is_settled)) return 0;
  uint32_t files = 0;
  for (const ProcessId& child : children) {
    const ProcessView view = inspect_(child, process.network).value_or(ProcessView());
    files += view.file_count;
    for (const ListenerRecord& listener : view.listeners) {
      const auto use = process.listeners.find(listener);
      if (use != process.listeners.end())
        use->second.lent_for = std::max({use->second.lent_for, AgeAt(now, child), Micros{1}});
    }
  }
  return files;
}

// A name is lost once another socket has answered under it, and this one no longer does.
void ProcessTree::ForgetLostNames(Process& process, Micros now) const {
  for (auto& [listener, use] : process.listeners) {
    std::erase_if(use.names, [&](const auto& entry) {
      const auto& [name, answer] = entry;
      return answer.second < now - kDrainTime && sockets_by_name_.at({process.network, name}) != answer.first;
    });
  }
}

// Settles, once, whether the process opened the listener itself.
void ProcessTree::NoteListener(Process& process, const ListenerRecord& listener, Micros now) {
  bool& inherited = process.listeners[listener].inherited;
  for (Process* older = process.parent.get(); older != nullptr && !inherited; older = older->parent.get()) {
    // It may have opened the listener since the last look, but not since this call began.
    if (FindHeld(*older, listener) == nullptr && older->last_look != now) older->next_look = 0;
    Look(*older, now);
    inherited = FindHeld(*older, listener) != nullptr;
  }
  if (!inherited) MarkSupervisors(process);
}

bool ProcessTree::IsOnlyAnsweredByOthers(const Process& process, const ListenerRecord& listener) const {
  const auto answers = answers_.find({process.network, listener.port});
  if (answers == answers_.end()) return false;
  bool others = false;
  for (const auto& [socket, executable] : answers->second) {
    if (!Covers(listener, socket) && !Covers(socket, listener)) continue;
    if (executable == process.facts.executable) return false;
    others = true;
  }
  return others;
}

std::optional<ProcessTree::Owner> ProcessTree::Resolve(Process& process, Micros now) {
  Look(process, now);
  if (process.listeners.size() > kMaxListeners) return std::nullopt;
  // It may be a supervisor that has opened the listener for a child.
  if (LentFor(process) > kHelperLife) return std::nullopt;
  ForgetLostNames(process, now);
  const std::string command = process.invocation.Complete(process.command);
  Owner owner{.command = command};
  bool opened = false;
  bool has_workers = false;
  bool answered = false;
  for (const auto& [listener, use] : process.listeners) {
    const bool is_apart = use.reusable && !use.inherited;
    if (!use.IsOwn() && (use.answered_by_other || (!is_apart && IsOnlyAnsweredByOthers(process, listener))))
      continue;
    AddListener(listener, use, owner);
    opened |= !use.inherited;
    answered |= use.answered || use.last_served != 0;
    has_workers |= use.answered_by_copy;
    owner.takes_datagrams |= listener.udp && (use.answered || process.takes_datagrams);
  }
  for (const auto& [port, since] : process.idle_udp_since) {
    if (process.last_look - since > kLongestUdpCall) owner.idle_udp_ports.insert(port);
  }
  for (const ListenerRecord& socket : process.unused) {
    if (owner.idle_udp_ports.contains(socket.port)) owner.unused.insert(socket);
  }
  owner.answered = answered;
  owner.is_main = !process.parent || process.parent->facts.id.cgroup != process.facts.id.cgroup;
  // Workers may have other titles than their server, and it is they that always answer.
  if (answered || !has_workers) owner.program = process.invocation.program;
  if (opened) return owner;
  // Of a server with several pools of workers, this one's takes its requests on a Unix socket.
  const bool serves_others = process.listens_on_unix && owner.listeners.empty();
  // A listener that it has inherited and never answered from may just have leaked.
  if (!answered) owner = {.command = command, .unused = std::move(owner.unused)};

  Process* starter = Starter(process);
  if (starter == nullptr || serves_others || (starter->supervisor && !answered)) return owner;
  const bool copy = IsCopyOf(process, *starter);
  if (!copy && (answered || AgeAt(process.last_alive, process.facts.id) > kHelperLife ||
                process.facts.session != starter->facts.session)) {
    return owner;
  }

  std::optional<Owner> above = Resolve(*starter, now);
  if (!above) return std::nullopt;
  if (above->listeners.empty()) return owner;
  if (!above->server) above->server = process.parent;
  // It is too soon to tell a helper from a worker that has only just been started, or from a supervisor's
  // job.
  if (!copy) return process.running || LentFor(*starter) != 0 ? std::nullopt : above;
  // A worker may have named itself, and may still serve a port that its server has given up.
  if (process.command != starter->command || command != process.command) above->command = command;
  if (answered) above->program = owner.program;
  above->answered |= answered;
  above->takes_datagrams |= owner.takes_datagrams;
  for (const auto& [socket, use] : process.listeners) {
    const auto covers = [&own = socket](const ListenerRecord& listener) { return Covers(listener, own); };
    if ((use.answered || use.last_served != 0) && std::ranges::none_of(above->listeners, covers))
      AddListener(socket, use, *above);
  }
  return above;
}

std::vector<uint32_t> ProcessTree::ConnectionsOf(const Handle& process) {
  if (!process->running) return {};
  if (!process->parent || !process->parent->running) return process->connections;
  std::vector<uint32_t> own;
  std::ranges::set_difference(process->connections, process->parent->connections, std::back_inserter(own));
  return own;
}

Launch ProcessTree::LaunchOf(const Handle& process, const Handle& server) {
  return {.folder = server->facts.folder,
          .arguments = (process->facts.stack == server->facts.stack ? process : server)->invocation.arguments,
          .started_ns = server->facts.id.started_ns};
}

Micros ProcessTree::LastAlive(const Handle& process) { return process->last_alive; }
bool ProcessTree::HasEnded(const Handle& process) { return !process->running; }

bool ProcessTree::IsRunning(const Handle& process, Micros now) {
  Look(*process, now);
  return process->running;
}

void ProcessTree::Prune() {
  std::erase_if(processes_, [](const auto& entry) { return entry.second.expired(); });
  answers_.clear();
  const auto sockets_by_name = std::exchange(sockets_by_name_, {});
  for (const auto& [key, weak] : processes_) {
    const Handle process = weak.lock();
    for (const auto& [listener, use] : process->listeners) {
      for (const auto& [name, answer] : use.names)
        sockets_by_name_.insert(*sockets_by_name.find({process->network, name}));
      if (use.answered && process->running) {
        answers_[{process->network, listener.port}].emplace(listener, process->facts.executable);
      }
    }
  }
}

}  // namespace ripplemap
