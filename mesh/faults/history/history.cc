#include "mesh/faults/history/history.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <thread>

#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemesh {

namespace fs = std::filesystem;
namespace json = google::protobuf::util;
using ripplemap::Error;

namespace {

// Parsing is most of the work of judging a large run.
void AppendEvents(const fs::path& path, History& events) {
  std::vector<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) lines.push_back(std::move(line));
  const size_t first = events.size();
  events.resize(first + lines.size());
  ripplemap::InParallel(lines.size(), std::thread::hardware_concurrency(), [&](size_t i) {
    const auto status = json::JsonStringToMessage(std::exchange(lines[i], {}), &events[first + i]);
    if (!status.ok()) throw Error("{}:{}: {}", path.string(), i + 1, status.ToString());
  });
}

}  // namespace

Micros Now() { return ripplemap::SystemClock().Now(); }

HistoryWriter::HistoryWriter(const fs::path& file) : file_(file) {
  if (!file_) throw Error("{}: cannot write it", file.string());
}

void HistoryWriter::Write(const Event& event) {
  json::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string line;
  json::MessageToJsonString(event, &line, options);
  const std::scoped_lock lock(mutex_);
  file_ << line << '\n' << std::flush;
}

History ReadHistory(const fs::path& folder) {
  History events;
  for (const fs::path& path : fs::recursive_directory_iterator(folder)) {
    if (path.extension() != ".history") continue;
    AppendEvents(path, events);
  }
  if (events.empty()) throw Error("{} holds no .history file with events", folder.string());
  std::ranges::stable_sort(events, {}, &Event::at);
  return events;
}

}  // namespace ripplemesh
