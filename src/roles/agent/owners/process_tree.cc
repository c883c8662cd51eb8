#include "roles/agent/owners/process_tree.h"

#include <algorithm>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/owners/names.h"

namespace ripplemap {

struct ProcessTree::Process {
  struct Use {
    Micros last_held = 0;  // 0 for a socket that it has only answered from
    bool answered = false;
    bool inherited = false;  // an ancestor had it too
  };

  ProcessFacts facts{};
  uint64_t network = 0;
  Handle parent;
  std::string command;
  std::map<ListenerRecord, Use> listeners;
  std::vector<uint32_t> connections;  // sorted
  Micros last_alive = 0;
  Micros last_look = 0;
  Micros next_look = 0;
  bool running = true;
  bool supervisor = false;  // a descendant has opened a listener of its own
};

namespace {

using Process = ProcessTree::Process;

constexpr Micros kLookPeriod = kSecond / 2;
constexpr Micros kRestPerFile = 100;  // about 300 times what it takes to look at one
// A server that closes its listener still finishes its requests.
constexpr Micros kDrainTime = 3 * kSpanLength;
constexpr size_t kMaxListeners = 1024;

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
                                     std::optional<ListenerRecord> answered, Micros now) {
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
  Look(*process, now);
  if (process->parent) Look(*process->parent, now);
  if (!answered) return process;

  const ListenerRecord* held = FindHeld(*process, *answered);
  if (held == nullptr && !process->listeners.contains(*answered)) {
    process->next_look = 0;
    Look(*process, now);
    held = FindHeld(*process, *answered);
    if (held == nullptr) NoteListener(*process, *answered, now);
  }
  process->listeners[held != nullptr ? *held : *answered].answered = true;
  answers_[{network, answered->port}].emplace(*answered, process->facts.executable);
  return process;
}

void ProcessTree::Look(Process& process, Micros now) {
  if (!process.running || now < process.next_look) return;
  std::optional<ProcessView> view = inspect_(process.facts.id, process.network);
  process.running = view.has_value();
  if (!view) return;
  process.last_alive = process.last_look = now;
  process.next_look = now + std::max(kLookPeriod, view->file_count * kRestPerFile);
  process.command = view->command;
  process.connections = std::move(view->connections);
  std::ranges::sort(process.connections);
  for (const ListenerRecord& listener : view->listeners) {
    if (!process.listeners.contains(listener)) NoteListener(process, listener, now);
    process.listeners[listener].last_held = now;
  }
  std::erase_if(process.listeners, [&](const auto& entry) {
    return entry.second.last_held != 0 && entry.second.last_held < now - kDrainTime;
  });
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
  if (inherited) return;
  for (Process* older = process.parent.get(); older != nullptr; older = older->parent.get()) {
    older->supervisor = true;
  }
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
  Owner owner{.command = process.command};
  bool opened = false;
  bool answered = false;
  for (const auto& [listener, use] : process.listeners) {
    if (!use.answered && IsOnlyAnsweredByOthers(process, listener)) continue;
    owner.listeners.insert(listener);
    opened |= !use.inherited;
    answered |= use.answered;
  }
  if (opened) return owner;
  // A listener that it has inherited and never answered from may just have leaked.
  if (!answered) owner.listeners.clear();

  Process* starter = Starter(process);
  if (starter == nullptr || (starter->supervisor && !answered)) return owner;
  const bool copy = IsCopyOf(process, *starter);
  const Micros age = process.last_alive - static_cast<Micros>(process.facts.id.started_ns / kNanosPerMicro);
  if (!copy && (answered || age > kHelperLife || process.facts.session != starter->facts.session))
    return owner;

  std::optional<Owner> above = Resolve(*starter, now);
  if (above && above->listeners.empty()) return owner;
  // It is too soon to tell a helper from a worker that has only just been started.
  if (!copy && process.running) return std::nullopt;
  return above;
}

std::vector<uint32_t> ProcessTree::ConnectionsOf(const Handle& process) {
  if (!process->running) return {};
  if (!process->parent || !process->parent->running) return process->connections;
  std::vector<uint32_t> own;
  std::ranges::set_difference(process->connections, process->parent->connections, std::back_inserter(own));
  return own;
}

Micros ProcessTree::LastAlive(const Handle& process) { return process->last_alive; }
bool ProcessTree::HasEnded(const Handle& process) { return !process->running; }

void ProcessTree::Prune() {
  std::erase_if(processes_, [](const auto& entry) { return entry.second.expired(); });
  answers_.clear();
  for (const auto& [key, weak] : processes_) {
    const Handle process = weak.lock();
    for (const auto& [listener, use] : process->listeners) {
      if (use.answered && process->running) {
        answers_[{process->network, listener.port}].emplace(listener, process->facts.executable);
      }
    }
  }
}

}  // namespace ripplemap
