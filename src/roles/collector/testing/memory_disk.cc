#include "roles/collector/testing/memory_disk.h"

#include <algorithm>
#include <utility>

namespace ripplemap {
namespace {

constexpr size_t kPageBytes = 512;

void Overwrite(std::string& content, size_t offset, std::string_view bytes) {
  content.resize(std::max(content.size(), offset + bytes.size()));
  content.replace(offset, bytes.size(), bytes);
}

}  // namespace

template <typename Failure>
std::unique_lock<std::mutex> MemoryDisk::LockIfPowered() const {
  std::unique_lock lock(mutex_);
  if (!powered_) throw Failure("the power is off");
  if (sound_calls_ > 0) {
    --sound_calls_;
  } else if (failing_calls_ > 0) {
    --failing_calls_;
    throw Failure("Input/output error");
  }
  return lock;
}

class MemoryDisk::File final : public DiskFile {
 public:
  File(MemoryDisk& disk, std::shared_ptr<Content> content) : disk_(disk), content_(std::move(content)) {}

  uint64_t Size() const override {
    const auto lock = disk_.LockIfPowered<Unreadable>();
    return content_->cached.size();
  }

  std::string Read(uint64_t offset, size_t size) const override {
    const auto lock = disk_.LockIfPowered<Unreadable>();
    if (offset <= content_->unreadable && content_->unreadable < offset + size)
      throw Unreadable("bad sector");
    std::string bytes = content_->cached.substr(std::min<size_t>(offset, content_->cached.size()), size);
    disk_.bytes_read_ += bytes.size();
    return bytes;
  }

  void Write(uint64_t offset, std::span<const std::string_view> parts) override {
    const auto lock = disk_.LockIfPowered();
    content_->dirty_from = std::min<size_t>(content_->dirty_from, offset);
    for (const std::string_view part : parts) {
      const uint64_t room = disk_.capacity_ - std::min(disk_.capacity_, disk_.Used());
      Overwrite(content_->cached, offset, part.substr(0, room));
      if (part.size() > room) throw DiskFull();
      offset += part.size();
    }
  }

  void Sync() override {
    auto lock = disk_.LockIfPowered();
    ++disk_.waiting_syncs_;
    disk_.changed_.wait(lock, [this] { return !disk_.stall_syncs_ || !disk_.powered_; });
    --disk_.waiting_syncs_;
    const size_t from = std::exchange(content_->dirty_from, std::string::npos);
    if (disk_.fail_syncs_ || !disk_.powered_) throw Error("sync failed");
    ++disk_.syncs_;
    if (from < content_->cached.size())
      Overwrite(content_->durable, from, std::string_view(content_->cached).substr(from));
    content_->durable.resize(content_->cached.size());
  }

  void DropCache() override {
    const std::scoped_lock lock(disk_.mutex_);
    if (content_->dirty_from == std::string::npos) content_->cached = content_->durable;
  }

 private:
  MemoryDisk& disk_;
  std::shared_ptr<Content> content_;
};

uint64_t MemoryDisk::Used() const {
  uint64_t used = 0;
  for (const auto& [name, content] : names_) used += content->cached.size();
  return used;
}

std::vector<Disk::Entry> MemoryDisk::List() const {
  const auto lock = LockIfPowered<Unreadable>();
  std::vector<Entry> entries;
  for (const auto& [name, content] : names_) entries.push_back({name, content->cached.size()});
  return entries;
}

std::unique_ptr<DiskFile> MemoryDisk::Open(const std::string& name) {
  const auto lock = LockIfPowered<Unreadable>();
  if (!names_[name]) names_[name] = std::make_shared<Content>();
  return std::make_unique<File>(*this, names_[name]);
}

void MemoryDisk::Replace(const std::string& name, std::string_view bytes) {
  const auto content = std::make_shared<Content>();
  File file(*this, content);
  file.Write(0, {&bytes, 1});
  file.Sync();
  const auto lock = LockIfPowered();
  names_[name] = durable_names_[name] = content;
}

void MemoryDisk::Rename(const std::string& from, const std::string& to) {
  const auto lock = LockIfPowered();
  names_[to] = names_.at(from);
  names_.erase(from);
}

void MemoryDisk::Remove(const std::string& name) {
  const auto lock = LockIfPowered();
  names_.erase(name);
}

void MemoryDisk::SyncNames() {
  const auto lock = LockIfPowered();
  durable_names_ = names_;
}

bool MemoryDisk::HasRoom() const {
  const auto lock = LockIfPowered();
  return Used() < capacity_;
}

void MemoryDisk::PowerOff(std::mt19937_64* random) {
  const std::scoped_lock lock(mutex_);
  powered_ = false;
  names_ = durable_names_;
  for (const auto& [name, content] : names_) {
    const std::string_view cached = content->cached;
    for (size_t page = content->dirty_from; random != nullptr && page < cached.size(); page += kPageBytes) {
      if ((*random)() % 4 != 0) Overwrite(content->durable, page, cached.substr(page, kPageBytes));
    }
    content->cached = content->durable;
    content->dirty_from = std::string::npos;
  }
  changed_.notify_all();
}

void MemoryDisk::PowerOn() {
  const std::scoped_lock lock(mutex_);
  powered_ = true;
}

MemoryDisk::Image MemoryDisk::Snapshot() const {
  const std::scoped_lock lock(mutex_);
  Image image;
  for (const auto& [name, content] : durable_names_) image[name] = content->durable;
  return image;
}

void MemoryDisk::Restore(const Image& image) {
  const std::scoped_lock lock(mutex_);
  names_.clear();
  for (const auto& [name, bytes] : image) names_[name] = std::make_shared<Content>(Content{bytes, bytes});
  durable_names_ = names_;
}

void MemoryDisk::Damage(const std::string& name, const std::function<void(std::string&)>& change) {
  const std::scoped_lock lock(mutex_);
  Content& content = *names_.at(name);
  change(content.cached);
  content.durable = content.cached;
}

void MemoryDisk::SetCapacity(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  capacity_ = bytes;
}

void MemoryDisk::FailSyncs(bool fail) {
  const std::scoped_lock lock(mutex_);
  fail_syncs_ = fail;
}

void MemoryDisk::StallSyncs(bool stall) {
  const std::scoped_lock lock(mutex_);
  stall_syncs_ = stall;
  changed_.notify_all();
}

void MemoryDisk::MakeUnreadable(const std::string& name, uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  names_.at(name)->unreadable = offset;
}

uint64_t MemoryDisk::FailCalls(uint64_t sound, uint64_t failing) {
  const std::scoped_lock lock(mutex_);
  sound_calls_ = sound;
  return std::exchange(failing_calls_, failing);
}

uint64_t MemoryDisk::bytes_read() const {
  const std::scoped_lock lock(mutex_);
  return bytes_read_;
}

uint64_t MemoryDisk::syncs() const {
  const std::scoped_lock lock(mutex_);
  return syncs_;
}

}  // namespace ripplemap
