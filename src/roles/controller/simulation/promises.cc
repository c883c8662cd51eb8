#include "roles/controller/simulation/promises.h"

#include <fmt/format.h>

namespace ripplemap::controller::simulation {

void Promises::NoteRead(uint64_t begun, const pb::Head& head) {
  for (auto later = read_.upper_bound(head.version()); later != read_.end(); ++later) {
    if (later->second.first_read < begun)
      world_.Fail(fmt::format("version {} was read after {}", head.version(), later->first));
  }
  const Version& known = read_.try_emplace(head.version(), Version{Begin(), head.release()}).first->second;
  if (known.release != head.release()) world_.Fail(fmt::format("version {} was used twice", head.version()));
}

void Promises::NoteSettings(const pb::StoredSettings& stored) {
  for (const pb::StoredSettings::Command& command : stored.commands()) {
    if (commands_.try_emplace(command.revision(), command.id()).first->second != command.id())
      world_.Fail(fmt::format("revision {} was shown for two changes", command.revision()));
  }
}

void Promises::NotePause(uint64_t begun) {
  if (resumes_ == 0 && resumed_at_ < begun && !paused_since_) paused_since_ = Begin();
}

void Promises::BeginResume() {
  ++resumes_;
  paused_since_.reset();
}

void Promises::EndResume() {
  --resumes_;
  resumed_at_ = Begin();
}

void Promises::NotePlans(uint64_t begun, uint64_t term, Micros fresh_until, const pb::Policy& policy) {
  if (fresh_until <= world_.clock.Steady()) return;
  for (const auto& [other, until] : fresh_until_) {
    if (other != term && until > world_.clock.Steady()) world_.Fail("two leaders act at once");
  }
  fresh_until_[term] = fresh_until;
  CheckPolicy(begun, policy);
}

void Promises::CheckPolicy(uint64_t begun, const pb::Policy& policy) {
  if (paused_since_ && *paused_since_ < begun && !policy.paused()) world_.Fail("a confirmed pause is gone");
  for (const auto& [service, confirmed] : exempt_) {
    if (confirmed < begun && !policy.budget_ppm().contains(service))
      world_.Fail("a confirmed exemption is gone: " + service);
  }
}

}  // namespace ripplemap::controller::simulation
