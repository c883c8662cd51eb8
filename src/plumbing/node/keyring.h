#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "plumbing/base/descriptor.h"
#include "plumbing/node/certificates.h"
#include "plumbing/node/renewals.h"
#include "proto/config.pb.h"

namespace ripplemap {

// A node's keys and certificates, as they are now. The config's files are only read. Renewals are saved in
// the data folder, and count from then on for as long as the config has the same key.
//
// gRPC and etcd take a new certificate only from a file. Those files are in memory, so that a full, hung or
// lost disk can't cost a node its connections. Thread-safe.
class Keyring {
 public:
  // Reads all that the config names. Throws Error if it can't.
  explicit Keyring(const pb::Config& config);

  // `files` are some of the config's. The result follows renewals for as long as the keyring lasts.
  Credentials Follow(const pb::TlsFiles& files) const;
  // The same, but it throws Error unless the three fit together and are valid now.
  Credentials FollowChecked(const pb::TlsFiles& files) const;
  // The same, but trusting each of the config's authorities.
  Credentials FollowWithAllAuthorities(const pb::TlsFiles& files) const;

  Expiries expiries() const;
  // The certificates that are half spent, the authorities' too.
  std::vector<std::string> Due(Micros now) const;
  // Those in use that the config's files don't have.
  std::vector<std::string> Renewals() const;
  // Whether one of the config's authorities has signed it.
  bool Trusts(const std::string& certificate) const;
  // Ignores what is no usable renewal. Throws Error if it can't be saved, but uses it all the same.
  void Take(const std::string& renewed);

 private:
  struct File {
    std::string content;
    bool is_certificate = false;
    bool is_renewed = false;
    Descriptor copy;
  };

  std::string AllAuthorities() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const RenewalFolder renewals_;
  const std::vector<std::string> authority_paths_;
  mutable absl::Mutex mutex_;
  std::map<std::filesystem::path, File> files_ ABSL_GUARDED_BY(mutex_);
  Descriptor all_authorities_;
};

}  // namespace ripplemap
