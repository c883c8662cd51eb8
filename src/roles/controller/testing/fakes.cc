#include "roles/controller/testing/fakes.h"

#include <algorithm>
#include "plumbing/base/durable_file.h"

namespace ripplemap::controller {

uint64_t MemoryDisk::FailCalls(uint64_t sound, uint64_t failing) {
  const std::scoped_lock lock(mutex_);
  sound_calls_ = sound;
  return std::exchange(failing_calls_, failing);
}

bool MemoryDisk::Fails() {
  const std::scoped_lock lock(mutex_);
  if (failing_calls_ == 0) return false;
  const bool fails = sound_calls_ == 0;
  --(fails ? failing_calls_ : sound_calls_);
  return fails;
}

std::optional<std::string> MemoryDisk::Read(const std::string& name) {
  if (Fails() || name == unreadable) throw Unreadable("Input/output error");
  const std::scoped_lock lock(mutex_);
  const auto found = files_.find(name);
  return found == files_.end() ? std::nullopt : std::optional(found->second);
}

void MemoryDisk::Write(const std::string& name, std::string_view content) {
  if (full) throw Error("No space left on device");
  if (Fails()) throw Error("Input/output error");
  {
    const std::scoped_lock lock(mutex_);
    files_[name] = content;
  }
  if (Fails()) throw Error("Input/output error");
}

void MemoryDisk::Remove(const std::string& name) {
  if (Fails()) return;
  const std::scoped_lock lock(mutex_);
  files_.erase(name);
}

std::vector<std::string> MemoryDisk::List(std::string_view folder) {
  if (Fails()) throw Unreadable("Input/output error");
  std::vector<std::string> names;
  for (const auto& [name, content] : files()) {
    if (name.starts_with(folder)) names.push_back(name);
  }
  return names;
}

std::map<std::string, std::string> MemoryDisk::files() const {
  const std::scoped_lock lock(mutex_);
  return files_;
}

void MemoryDisk::SetFiles(std::map<std::string, std::string> files) {
  const std::scoped_lock lock(mutex_);
  files_ = std::move(files);
}

void MemoryDisk::DamageAll() {
  const std::scoped_lock lock(mutex_);
  for (auto& [name, content] : files_) content.back() ^= 1;
}

void FakeMachine::Restart() {
  const std::scoped_lock lock(mutex_);
  replica_ = std::make_shared<LocalReplica>(disk, clock_);
  clock_.ahead += kMinute;
}

void FakeMachine::Wipe() {
  disk.SetFiles({});
  Restart();
}

std::shared_ptr<LocalReplica> FakeMachine::replica() const {
  const std::scoped_lock lock(mutex_);
  return replica_;
}

std::shared_ptr<LocalReplica> FakeMachine::Reach() const {
  if (down) throw Error("connection refused");
  return replica();
}

FakeMachines::FakeMachines(const std::vector<std::string>& sites) {
  for (const std::string& site : sites) {
    members.push_back({fmt::format("c{}", members.size()), site, std::make_shared<FakeMachine>()});
  }
}

void FakeEtcd::CheckUp() const {
  if (down) throw Error("etcd: no leader");
}

static std::vector<EtcdEntry> EntriesUnder(const std::string& prefix, const FakeEtcd::Contents& contents) {
  std::vector<EtcdEntry> entries;
  for (const auto& [key, entry] : contents) {
    if (key.starts_with(prefix)) entries.push_back(entry);
  }
  return entries;
}

std::vector<EtcdEntry> FakeEtcd::List(const std::string& prefix) {
  CheckUp();
  const std::scoped_lock lock(mutex_);
  return EntriesUnder(prefix, stale_.value_or(contents_));
}

std::vector<EtcdEntry> FakeEtcd::ListThroughLog(const std::string& prefix, const Transaction& first) {
  CheckUp();
  const std::scoped_lock lock(mutex_);
  Apply(first);
  return EntriesUnder(prefix, contents_);
}

void FakeEtcd::MakeListsStale() {
  const std::scoped_lock lock(mutex_);
  stale_ = contents_;
}

bool FakeEtcd::Apply(const Transaction& transaction) {
  using etcdserverpb::Compare;
  const auto holds = [&](const Compare& condition) {
    const auto found = contents_.find(condition.key());
    if (found == contents_.end()) return condition.target() == Compare::CREATE;
    const std::string& value = found->second.value();
    return condition.target() == Compare::VALUE &&
           (condition.result() == Compare::LESS ? value < condition.value() : value == condition.value());
  };
  if (!std::ranges::all_of(transaction.request().compare(), holds)) return false;
  for (const auto& change : transaction.request().success()) {
    EtcdEntry& entry = contents_[change.request_put().key()];
    entry.set_key(change.request_put().key());
    entry.set_value(change.request_put().value());
  }
  return true;
}

bool FakeEtcd::Commit(const Transaction& transaction) {
  if (before_commit) before_commit();
  CheckUp();
  const std::scoped_lock lock(mutex_);
  if (!Apply(transaction)) return false;
  if (lose_next_answer.exchange(false)) throw Error("etcd: deadline exceeded");
  return true;
}

void FakeEtcd::EndAllLeases() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(contents_, [](const auto& entry) {
    return entry.first.ends_with("/leader") || entry.first.ends_with("/renewal");
  });
}

FakeEtcd::Contents FakeEtcd::contents() const {
  const std::scoped_lock lock(mutex_);
  return contents_;
}

void FakeEtcd::Restore(Contents contents) {
  const std::scoped_lock lock(mutex_);
  contents_ = std::move(contents);
}

pb::Catalog SmallCatalog(int hosts) {
  constexpr uint32_t kPort = 80;
  pb::Catalog catalog;
  for (int i = 0; i < hosts; ++i) {
    pb::Catalog::Host& host = *catalog.add_hosts();
    host.set_name(fmt::format("h{}", i));
    host.set_site("east");
    host.add_addresses(fmt::format("10.0.{}.{}", (i + 1) / 256, (i + 1) % 256));
    pb::Catalog::Service& service = *catalog.add_services();
    service.set_name(fmt::format("s{}", i));
    service.set_port(kPort);
    service.add_hosts(host.name());
  }
  return catalog;
}

pb::Map MapOfCalls(const std::vector<std::string>& callees) {
  pb::Map map;
  for (const std::string& callee : callees) {
    pb::Edge& edge = *map.add_edges();
    edge.set_from("a");
    edge.set_to(callee);
    edge.set_kind("calls");
    edge.set_experiment("e-" + callee);
  }
  return map;
}

pb::TestRecord TestOf(const std::string& experiment, const std::string& callee) {
  pb::TestRecord test;
  test.set_experiment(experiment);
  test.set_from("a");
  test.set_to(callee);
  return test;
}

}  // namespace ripplemap::controller
