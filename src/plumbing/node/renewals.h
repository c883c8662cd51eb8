// Renewed certificates outside a running node's keyring.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "proto/config.pb.h"

namespace ripplemap {

class Keyring;

// Whether it renews the certificate and has begun. One that a fast clock has dated would shut its node out.
bool IsUsableRenewal(const std::string& renewal, const std::string& certificate);

// A folder with one renewal for each key. Its methods throw Error if the disk fails.
class RenewalFolder {
 public:
  explicit RenewalFolder(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Nothing unless the saved one is a usable renewal of that certificate.
  std::optional<std::string> Find(const std::string& certificate) const;
  void Save(const std::string& renewal) const;

 private:
  std::filesystem::path FileFor(const std::string& certificate) const;

  std::filesystem::path folder_;
};

// For a node that has lost its data folder: if a certificate has expired, it asks the controllers for their
// copy of its renewal.
void RecallRenewals(const pb::Config& config, Keyring& keyring);

// For a command, which has no data folder: replaces its own files once they are half spent, if it can.
void RenewInPlace(const pb::Config& config);
// The authority's certificate as it was before RenewInPlace first renewed it. The cluster is known by that.
std::string AuthorityAsGiven(const pb::Config& config, const std::string& present);

}  // namespace ripplemap
