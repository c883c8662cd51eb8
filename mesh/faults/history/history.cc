#include "mesh/faults/history/history.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>

#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"

namespace ripplemesh {

namespace fs = std::filesystem;
namespace json = google::protobuf::util;
using ripplemap::Error;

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
    std::ifstream file(path);
    int number = 1;
    for (std::string line; std::getline(file, line); ++number) {
      const auto status = json::JsonStringToMessage(line, &events.emplace_back());
      if (!status.ok()) throw Error("{}:{}: {}", path.string(), number, status.ToString());
    }
  }
  if (events.empty()) throw Error("{} holds no .history file with events", folder.string());
  std::ranges::stable_sort(events, {}, &Event::at);
  return events;
}

}  // namespace ripplemesh
