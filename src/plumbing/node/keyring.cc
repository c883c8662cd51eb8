#include "plumbing/node/keyring.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/config/config.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

// A child process can open it too.
fs::path PathOf(const Descriptor& file) {
  return "/proc" / fs::read_symlink("/proc/self") / "fd" / std::to_string(file.get());
}

Descriptor InMemory(const std::string& content) {
  Descriptor file(CheckSystem(memfd_create("ripplemap-tls", MFD_CLOEXEC), "memfd_create"));
  WriteFile(PathOf(file), content);
  return file;
}

// In one step, so that a reader gets the whole of either.
void Replace(const Descriptor& file, const std::string& content) {
  CheckSystem(dup3(InMemory(content).get(), file.get(), O_CLOEXEC), "dup3");
}

}  // namespace

Keyring::Keyring(const pb::Config& config)
    : renewals_(fs::path(config.data_dir()) / "certificates"),
      authority_paths_{config.tls().authority(), config.etcd_tls().authority()} {
  const absl::MutexLock lock(&mutex_);
  for (const pb::TlsFiles* named : {&config.tls(), &config.etcd_tls(), &config.controller().page_tls()}) {
    for (const std::string& path : {named->authority(), named->certificate(), named->key()}) {
      if (!path.empty()) files_[path].is_certificate |= path != named->key();
    }
  }
  for (auto& [path, file] : files_) {
    file.content = ReadFile(path, 4 * kMebibyte);
    try {
      if (const auto saved = file.is_certificate ? renewals_.Find(file.content) : std::nullopt) {
        file.content = *saved;
        file.is_renewed = true;
      }
    } catch (const std::exception& error) {
      LogWarning("can't look for a renewal", {{"of", path.native()}, {"cause", error.what()}});
    }
    file.copy = InMemory(file.content);
  }
  all_authorities_ = InMemory(AllAuthorities());
}

std::string Keyring::AllAuthorities() const {
  std::string all;
  for (const std::string& path : authority_paths_) {
    if (!path.empty()) all += files_.at(path).content + "\n";
  }
  return all;
}

Credentials Keyring::Follow(const pb::TlsFiles& files) const {
  Credentials credentials;
  Credentials::Files& copies = credentials.followed.emplace();
  const auto fill = [&](const std::string& path, std::string& content, std::string& copy) {
    if (path.empty()) return;
    const absl::MutexLock lock(&mutex_);
    content = files_.at(path).content;
    copy = PathOf(files_.at(path).copy);
  };
  fill(files.authority(), credentials.authority, copies.authority);
  fill(files.certificate(), credentials.certificate, copies.certificate);
  fill(files.key(), credentials.key, copies.key);
  return credentials;
}

Credentials Keyring::FollowChecked(const pb::TlsFiles& files) const {
  Credentials credentials = Follow(files);
  CheckCredentials(credentials, files);
  return credentials;
}

Credentials Keyring::FollowWithAllAuthorities(const pb::TlsFiles& files) const {
  Credentials credentials = Follow(files);
  if (credentials.followed) credentials.followed->authority = PathOf(all_authorities_);
  return credentials;
}

Expiries Keyring::expiries() const {
  const absl::MutexLock lock(&mutex_);
  Expiries expiries;
  for (const auto& [path, file] : files_) {
    if (file.is_certificate) expiries[path.filename()] = ValidityOf(file.content);
  }
  return expiries;
}

std::vector<std::string> Keyring::Due(Micros now) const {
  const absl::MutexLock lock(&mutex_);
  std::vector<std::string> due;
  for (const auto& [path, file] : files_) {
    if (file.is_certificate && now >= ValidityOf(file.content).half_spent()) due.push_back(file.content);
  }
  return due;
}

std::vector<std::string> Keyring::Renewals() const {
  const absl::MutexLock lock(&mutex_);
  std::vector<std::string> renewals;
  for (const auto& [path, file] : files_) {
    if (file.is_renewed) renewals.push_back(file.content);
  }
  return renewals;
}

bool Keyring::Trusts(const std::string& certificate) const {
  return std::ranges::any_of(authority_paths_, [&](const std::string& path) {
    const absl::MutexLock lock(&mutex_);
    return !path.empty() && IsSignedBy(certificate, files_.at(path).content);
  });
}

void Keyring::Take(const std::string& renewed) {
  bool taken = false;
  {
    const absl::MutexLock lock(&mutex_);
    for (auto& [path, file] : files_) {
      if (!file.is_certificate || !IsUsableRenewal(renewed, file.content)) continue;
      Replace(file.copy, renewed);
      file.content = renewed;
      file.is_renewed = true;
      Replace(all_authorities_, AllAuthorities());
      taken = true;
      LogInfo("certificate renewed", {{"file", path.filename().native()}});
    }
  }
  if (taken) renewals_.Save(renewed);
}

}  // namespace ripplemap
