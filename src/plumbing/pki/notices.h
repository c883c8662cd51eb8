#pragma once

#include <absl/synchronization/mutex.h>

#include <optional>
#include <string>
#include <vector>

#include "plumbing/pki/revocations.h"
#include "proto/notices.pb.h"

namespace ripplemap {

using NoticeList = google::protobuf::RepeatedPtrField<pb::Notice>;

// The signed revocations that a node can pass on. It keeps no notice that a later one includes, nor one whose
// signer is revoked. Thread-safe.
class Notices {
 public:
  // `known` learns of all that they revoke, and must outlive this.
  explicit Notices(Revocations& known) : known_(known) {}

  // For a controller, which from then on has a notice of all that is known.
  void SignWith(const Credentials& credentials);
  // Ignores it, and returns false, unless a controller of that authority has signed it and is not revoked.
  bool Take(const pb::Notice& notice, std::string_view authority);

  NoticeList List();
  // The same for any two whose notices revoke the same keys.
  std::string Digest();

 private:
  struct Held {
    pb::Notice notice;
    Holder signer;
    RevocationList revocations;
  };

  void Hold(Held held) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CatchUp() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Revocations& known_;
  absl::Mutex mutex_;
  std::optional<Credentials> signer_ ABSL_GUARDED_BY(mutex_);
  std::vector<Held> held_ ABSL_GUARDED_BY(mutex_);
  std::optional<uint64_t> caught_up_with_ ABSL_GUARDED_BY(mutex_);  // a version of `known_`
  std::string digest_ ABSL_GUARDED_BY(mutex_);
};

// Those of this process, which feed KnownRevocations().
Notices& HeldNotices();

}  // namespace ripplemap
