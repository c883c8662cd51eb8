#include "mesh/process/script.h"

#include <cereal/archives/binary.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <fstream>

namespace ripplemesh {

// cereal finds these by name, and uses each for both reading and writing.
void serialize(auto& io, Call& call) {
  io(call.service, call.endpoint, call.probability, call.count, call.wait, call.reuse, call.from_s,
     call.until_s);
}
void serialize(auto& io, WorkStep& step) { io(step.median_ms, step.sigma); }
void serialize(auto& io, CallsStep& step) { io(step.calls); }
void serialize(auto& /*io*/, ReplyStep& /*step*/) {}
void serialize(auto& io, BatchStep& step) { io(step.period_ms); }
void serialize(auto& io, Endpoint& endpoint) { io(endpoint.steps); }
void serialize(auto& io, Signal::Bursts& shape) { io(shape.mean_on_s, shape.mean_off_s, shape.gain); }
void serialize(auto& io, Signal::Sine& shape) { io(shape.period_s, shape.depth); }
void serialize(auto& io, Signal& signal) { io(signal.shape); }
void serialize(auto& io, Client& client) {
  io(client.hosts, client.steps, client.arrivals, client.rate, client.phase_ms, client.users);
}
void serialize(auto& io, ScriptTarget& target) {
  io(target.port, target.addresses, target.multiplex, target.handshake_turns, target.udp);
}
void serialize(auto& io, ScriptInstance& role) { io(role.port, role.workers, role.endpoints, role.udp); }
void serialize(auto& io, ScriptSource& role) {
  io(role.client, role.position, role.signal, role.signal_seed, role.until_s);
}
void serialize(auto& io, Script& script) {
  io(script.instances, script.sources, script.targets, script.seed, script.threads,
     script.machine_requests_per_s, script.log_file);
}

void WriteScript(const Script& script, const std::filesystem::path& file) {
  std::ofstream stream(file, std::ios::binary);
  cereal::BinaryOutputArchive archive(stream);
  archive(script);
}

Script ReadScript(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  cereal::BinaryInputArchive archive(stream);
  Script script;
  archive(script);
  return script;
}

}  // namespace ripplemesh
