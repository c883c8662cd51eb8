#pragma once

#include <span>
#include <vector>

#include "engine/mapper/pooled_calls.h"

namespace ripplemap {

// A pair's links on one host, and what they say of a neighbour that is entered over a pool from `source`:
// could it be the one that makes their calls?
class PooledSigns {
 public:
  // Keeps a reference to `calls`. Calls are counted on clear links, and on `in_question` if it isn't null.
  PooledSigns(const PooledCalls& calls, HostId host, PairKey pair, const LinkSummary* in_question = nullptr);

  HostId host() const { return host_; }
  ServiceId callee() const { return callee_; }

  // The caller's hosts, this one among them, on which its requests must take the same path as here.
  const FewHosts& witnesses() const { return witnesses_; }
  // Whether the caller is still working on its request when the calls begin.
  bool in_flight() const { return in_flight_; }

  // Another of the caller's hosts lacks the calls. That is how a neighbour's calls look, so no sign counts.
  bool uneven() const { return uneven_; }

  // False if the calls cannot have left the caller over this host's pool to an instance.
  bool MayOwn(ServiceId service, HostId server) const;
  // False if the neighbour cannot be making the calls.
  bool Possible(ServiceId neighbour, HostId source) const;
  // Whether this host makes too few such calls for them to lie behind new connections to an instance.
  bool TooFewBehind(ServiceId service, HostId server) const;
  // Whether a twin of the neighbour's shows that it makes at most a small part of the calls.
  bool TwinLacksCalls(ServiceId neighbour) const;
  // How likely the signs against the neighbour would be if it did make them; 1 if there are none. No sign
  // is proof, and each has been seen to mislead.
  float Chance(ServiceId neighbour, HostId source) const;
  // The same for the signs that the caller doesn't own this host's pool to `service`.
  float ChanceOfOwning(ServiceId service) const;

 private:
  std::vector<HostId> HostsShowing(const LinkSummary& link) const;
  bool Comparable(HostId id) const;
  float CallsPerSecond() const;
  // If the calls lay behind an instance that the caller's twins use too, which `shares(twin)` says, their
  // requests would bring as many calls out of this host as its own do.
  template <typename Shares>
  bool TooFewForTwins(Shares shares) const;
  bool SampleSuffices(HostId client, ServiceId service, HostId server) const;
  bool TooManyCalls(ServiceId neighbour, HostId source) const;
  bool RivalOpened(ServiceId service) const;

  const PooledCalls& calls_;
  HostId host_;
  const HostView& here_;
  ServiceId caller_;
  ServiceId callee_;
  std::span<const LinkSummary> links_;
  float share_ = 0;             // calls for each request, at least
  float share_of_channel_ = 0;  // of all this host's calls to the callee, at least
  float clustering_ = 0;
  bool uneven_ = false;
  bool in_flight_ = false;
  std::vector<HostId> showing_;  // the caller's other hosts that show the strongest link
  FewHosts witnesses_;
  bool shown_everywhere_ = false;
};

}  // namespace ripplemap
