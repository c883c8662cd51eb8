#include "roles/agent/receipt_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <sstream>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap {

ReceiptFile::ReceiptFile(std::filesystem::path path, const std::string& host, const std::string& site)
    : path_(std::move(path)),
      heading_(fmt::format("format 1, host {:?}, site {:?}\n", host, site)),
      spans_(Load()),
      saved_(spans_),
      saver_(kMinute, [this](const std::stop_token&) { Save(); }) {}

Uplink::Spans ReceiptFile::spans() {
  const std::scoped_lock lock(mutex_);
  return spans_;
}

void ReceiptFile::Note(Uplink::Spans spans) {
  const std::scoped_lock lock(mutex_);
  spans_ = spans;
  saver_.Wake();
}

Uplink::Spans ReceiptFile::Load() const try {
  const std::string text = DurableFile(path_).Load().value_or("");
  if (!text.starts_with(heading_)) return {};
  Uplink::Spans spans;
  std::istringstream(text.substr(heading_.size())) >> spans.first >> spans.end;
  // Spans from a clock that was ahead would pass for later than all new ones.
  return spans.end > SpanOf(SystemClock().Now()) + 1 ? Uplink::Spans() : spans;
} catch (const Error& error) {
  LogWarning("can't recall what the collectors have acknowledged", {{"cause", error.what()}});
  return {};
}

// In place, since a power cut leaves nothing of a file that has just been truncated.
void ReceiptFile::Save() try {
  const std::scoped_lock lock(saving_);
  const Uplink::Spans now = spans();
  if (now == saved_) return;
  const std::string bytes = Framed(fmt::format("{}{} {}\n", heading_, now.first, now.end));
  const Descriptor file = OpenFile(path_, O_WRONLY | O_CREAT, kSecretFile);
  if (write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) saved_ = now;
} catch (const std::exception& error) {
  LogDebug("can't note what the collectors have acknowledged", {{"cause", error.what()}});
}

}  // namespace ripplemap
