#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <string>

#include "mesh/faults/history/history.h"
#include "mesh/faults/watch/access.h"
#include "plumbing/tasks/repeater.h"
#include "proto/controller.grpc.pb.h"

namespace ripplemesh {

// Reads the newest map, old maps, their tests and the settings from one controller, all the time. Unlike the
// product's client it has no memory that would hide a version going back.
class MapReader {
 public:
  // What all the readers have seen. Thread-safe.
  class Seen {
   public:
    // Whether this content is new.
    bool Add(const ripplemap::pb::Map& map, uint64_t digest);
    std::vector<uint32_t> versions() const;
    std::vector<std::string> experiments() const;

   private:
    mutable std::mutex mutex_;
    std::set<uint64_t> digests_;
    std::set<uint32_t> versions_;
    std::set<std::string> experiments_;
  };

  // It reads the map and its tests about once in `map_period`, and between those only the newest version's
  // number. `seen` and `history` must outlive it.
  MapReader(const Access& access, const ripplemap::pb::Peer& controller, Micros map_period, Seen& seen,
            HistoryWriter& history);

  // Reads every version and test that any reader has seen. Throws Error if the controller doesn't answer.
  void ReadAll();
  // Ends the requests that it makes by itself.
  void Stop() { repeater_.reset(); }

 private:
  // These throw Error if the controller doesn't answer.
  void ReadMap(uint32_t version);
  void ReadNewestNumber();
  void ReadSettings();
  void ReadTests(const std::vector<std::string>& experiments);
  void ReadSomeTests(std::span<const std::string> experiments);
  void Step();

  const std::string controller_;
  const Micros map_period_;
  Micros next_map_ = 0;
  Seen& seen_;
  HistoryWriter& history_;
  std::unique_ptr<ripplemap::pb::Controller::Stub> stub_;
  std::mt19937_64 random_;
  std::set<std::string> tests_read_;
  std::optional<ripplemap::Repeater> repeater_;
};

}  // namespace ripplemesh
