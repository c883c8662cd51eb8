#pragma once

#include <map>
#include <optional>
#include <string>

#include "proto/archive.pb.h"
#include "roles/controller/simulation/world.h"

namespace ripplemap::controller::simulation {

// Hears what clients are told and what leaders do, and fails the world when a promise is broken. Events are
// ordered by a count, since many share one instant.
class Promises {
 public:
  explicit Promises(World& world) : world_(world) {}

  // For the start of a request, or of a leader's renewal.
  uint64_t Begin() { return ++events_; }

  void NoteRead(uint64_t begun, const pb::Head& head);
  void NoteSettings(const pb::StoredSettings& stored);
  void NoteExemption(const std::string& service) { exempt_.try_emplace(service, Begin()); }
  void NotePause(uint64_t begun);
  void BeginResume();
  void EndResume();
  void NotePlans(uint64_t begun, uint64_t term, Micros fresh_until, const pb::Policy& policy);
  void CheckPolicy(uint64_t begun, const pb::Policy& policy);

  // For a fault that takes the last copies.
  void ForgetPause() { paused_since_.reset(); }
  void ForgetExemptions() { exempt_.clear(); }
  void ForgetRevisions() { commands_.clear(); }

  uint32_t highest_version() const { return read_.empty() ? 0 : read_.rbegin()->first; }

 private:
  struct Version {
    uint64_t first_read = 0;
    std::string release;
  };

  World& world_;
  uint64_t events_ = 0;
  std::map<uint32_t, Version> read_;
  std::map<uint64_t, uint64_t> commands_;   // the IDs of those that were shown, by revision
  std::map<std::string, uint64_t> exempt_;  // with when each was confirmed
  std::optional<uint64_t> paused_since_;
  int resumes_ = 0;  // under way
  uint64_t resumed_at_ = 0;
  std::map<uint64_t, Micros> fresh_until_;  // by term
};

}  // namespace ripplemap::controller::simulation
