// A mesh file, checked and with its names resolved to positions. docs/internals/mesh.md explains the fields.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "engine/span/message.h"

namespace ripplemesh {

struct Link {
  uint32_t site_a = 0;
  uint32_t site_b = 0;
  double round_trip_ms = 0;
};

struct RecordClock {
  struct Jump {
    double at_s = 0;
    double by_ms = 0;
  };
  double offset_ms = 0;
  double drift_ppm = 0;
  std::vector<Jump> steps;
};

struct Host {
  std::string name;
  uint32_t site = 0;
  RecordClock clock;
  uint32_t timestamp_resolution_us = 1;
  ripplemap::Sensor sensor = ripplemap::Sensor::kOwners;
  bool agent = true;      // or else the catalog says that it has none
  bool exported = false;  // a flow exporter records it, so its sensor is kConnections. Its agent only injects
  bool dedicated = false;  // as in the catalog
};

struct BurstsShape {
  double mean_on_s = 0;
  double mean_off_s = 0;
  double gain = 1;
};
struct SineShape {
  double period_s = 0;
  double depth = 0;
};

struct Signal {
  using Bursts = BurstsShape;
  using Sine = SineShape;
  std::string name;
  std::variant<Bursts, Sine> shape;
};

struct Call {
  uint32_t service = 0;
  uint32_t endpoint = 0;
  double probability = 1;
  uint32_t count = 1;
  bool wait = true;
  double reuse = 0;
  double from_s = 0;
  double until_s = std::numeric_limits<double>::infinity();
};

struct WorkStep {
  double median_ms = 0;
  double sigma = 0;
};
struct CallsStep {
  std::vector<Call> calls;
};
struct ReplyStep {};
struct BatchStep {
  double period_ms = 0;
};
using Step = std::variant<WorkStep, CallsStep, ReplyStep, BatchStep>;

struct Endpoint {
  std::string name;
  std::vector<Step> steps;
};

// The instance on one host ends, and a new one starts on another.
struct Move {
  uint32_t from = 0;
  uint32_t to = 0;
  double at_s = 0;
};

// How a service's code waits for its calls, which decides what a kernel can see of that.
enum class Runtime : uint8_t {
  kThreads,  // a thread or a goroutine for each request, which blocks
  kLoop,     // an event loop that runs each reply's callback at once, as in nginx or Node
  kTasks,    // a scheduler that queues its tasks, as in asyncio or asynchronous Java
  kOpaque,   // nothing links its sends to its receives
};
inline constexpr std::array<std::string_view, 4> kRuntimeNames = {"threads", "loop", "tasks", "opaque"};

struct Service {
  std::string name;
  uint16_t port = 0;
  std::vector<uint32_t> hosts;
  bool prefer_local_site = true;
  std::optional<uint32_t> workers;
  std::vector<Endpoint> endpoints;
  std::string process;  // empty for its own name: see ProcessName()
  bool multiplex = false;
  uint32_t handshake_turns = 0;
  std::map<std::string, std::string> labels;  // for the catalog
  std::vector<Move> moves;                    // in the order of their times
  Runtime runtime = Runtime::kThreads;
};

struct Client {
  enum class Arrivals { kPoisson, kPeriodic, kClosed };
  std::string name;
  std::vector<uint32_t> hosts;
  std::vector<Step> steps;
  Arrivals arrivals = Arrivals::kPoisson;
  double rate = 0;
  double phase_ms = 0;
  uint32_t users = 0;
  std::optional<uint32_t> signal;
  std::string process;  // empty for its own name: see ProcessName()
};

struct Mesh {
  std::string name;
  double local_round_trip_ms = 0.2;
  std::vector<std::string> sites;
  std::vector<Link> links;
  std::vector<Host> hosts;
  std::vector<Signal> signals;
  std::vector<Service> services;
  std::vector<Client> clients;
};

}  // namespace ripplemesh
