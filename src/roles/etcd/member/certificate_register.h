#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/pki/revocations.h"
#include "proto/etcd_member.pb.h"

namespace ripplemap {

using SeenList = google::protobuf::RepeatedPtrField<pb::SeenCertificate>;

// Those of a node's certificate from etcd's authority: as `init` wrote it, and as it was last renewed.
SeenList OwnCertificates(const std::string& original_file, const Credentials& credentials);

// A revocation names a holder, and etcd refuses only serial numbers. So supervisors tell each other of every
// certificate that has been in use, and each writes a list of the revoked ones for its etcd. Thread-safe.
class CertificateRegister {
 public:
  // Takes what it had saved in the folder, if that can be read.
  explicit CertificateRegister(std::filesystem::path folder);

  // Ignores what is no certificate's.
  void Add(const SeenList& certificates);
  SeenList List() const;

  // Brings its files up to date, and forgets the certificates that are long expired. Throws Error if the disk
  // fails. Only one thread may call it.
  void Save(const Revocations& revoked, const Credentials& signer, Micros now);
  // etcd reads it for each connection that it accepts, and doesn't ask who has signed it.
  std::filesystem::path revoked_file() const { return folder_ / "revoked.crl"; }

 private:
  std::filesystem::path own_file() const { return folder_ / "certificates"; }

  const std::filesystem::path folder_;
  mutable absl::Mutex mutex_;
  std::map<std::string, pb::SeenCertificate> seen_ ABSL_GUARDED_BY(mutex_);  // by serial
  std::string saved_;
  std::optional<std::vector<std::string>> listed_;
};

}  // namespace ripplemap
