#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "formats/netflow/decode/flow.h"
#include "formats/netflow/decode/layout.h"
#include "formats/netflow/decode/record.h"
#include "proto/netflow.pb.h"

namespace ripplemap::netflow {

inline constexpr size_t kMaxMessageLength = 65535;

// What one message held, apart from its flows.
struct Message {
  Header header;
  uint64_t number = 0;  // counts the decoder's messages from 1
  uint64_t digest = 0;  // of its bytes, if it came over UDP
  uint32_t flows = 0;   // not counting earlier messages' flows that waited for its templates
  uint32_t other_records = 0;
  // Of the templates that it used, the one that was last sent longest ago: in which message, and when.
  uint64_t oldest_template = std::numeric_limits<uint64_t>::max();
  Micros oldest_template_time = 0;
  // If it gives a template another meaning, when the old one was last sent. 0 if that is not known.
  Micros replaced_template_time = 0;
  bool skipped_bytes = false;  // some of it may be records, but can't be read
  bool has_waiting_set = false;
  bool sampled = false;          // some selector may have applied to its domain
  const char* doubt = nullptr;   // why records may be missing or misread, though it is well formed
  const char* unread = nullptr;  // the doubt, if it is one that no later message can end
  const char* fault = nullptr;   // what was wrong with it, if anything; it then gives no flows
};

// sFlow is often sent to the same port, but holds samples of packets, and no flows.
bool IsSflow(std::string_view bytes);

// The length of the message at the front of a stream of them. Nothing if too little of it is there to tell,
// or if it is not IPFIX or NetFlow v5, the two that state their length.
std::optional<size_t> MessageLength(std::string_view bytes);

// The length of the message at the front of a file of them, which may be NetFlow v9.
size_t RawMessageLength(std::string_view bytes);

// Tells one waiting set from an exporter's others.
uint64_t DigestOf(const pb::ExporterMemory::Set& set);

// Decodes one exporter's NetFlow v5, v9 and IPFIX messages. Any bytes are safe. Not thread safe.
class Decoder {
 public:
  // Past either limit, the domain that is least likely to be needed is forgotten.
  static constexpr size_t kMaxDomains = 1024;
  static constexpr size_t kMaxFields = 1 << 18;  // in all templates together, which then take about 30 MB
  static constexpr size_t kMaxWaitingSets = 256;

  Decoder() = default;
  explicit Decoder(size_t max_waiting_sets) : max_waiting_sets_(max_waiting_sets) {}
  explicit Decoder(const pb::ExporterMemory& memory);

  // Appends the message's flows. Templates belong to a session and a domain. A set whose template is unknown
  // waits for it, and the oldest gives way.
  Message Decode(std::string_view bytes, std::vector<Flow>& flows, Session session = 0);

  // For a TCP connection that has ended, or whose port a new one has taken. Its waiting sets are abandoned.
  void ForgetTemplates(Session session);
  // Gives up the waiting sets whose headers `which` picks.
  void Abandon(const std::function<bool(const Header&)>& which);
  // How many sets have been given up, or have given way, since the last call.
  uint64_t TakeAbandonedSets() { return std::exchange(abandoned_sets_, 0); }

  // After the exporter restarts, its uptimes count from a new moment.
  void ForgetBootTime(const Header& header);

  // The templates, sampling rates and waiting sets, if they have changed since the last call.
  std::optional<pb::ExporterMemory> TakeChangedMemory();
  // While sets give way to others, that counts as a change only once this is called.
  void NoteWaitingSets() { changed_ |= !waiting_.empty(); }
  size_t waiting_sets() const { return waiting_.size(); }
  // When the first of them was exported.
  std::optional<Micros> waiting_since() const;

  // For whoever keeps a second copy of the waiting sets. Those of a TCP connection get none, since their
  // template can come on no other.
  struct SetNews {
    std::vector<pb::ExporterMemory::Set> begun;
    std::vector<uint64_t> ended;  // by DigestOf, if they may have a copy
  };
  bool has_uncopied_sets() const;
  // What is new since the last call. It takes sets only while `room` is positive, and lowers that by their
  // bytes.
  SetNews TakeSetNews(int64_t& room);
  // Takes such a copy, unless the set waits here already. If its template is known, it appends the flows.
  void Adopt(const pb::ExporterMemory::Set& set, std::vector<Flow>& flows);

 private:
  using DomainKey = std::tuple<Session, uint16_t, uint32_t>;  // with the protocol and the ID
  struct Known {
    Layout layout;
    uint64_t sent_in = 0;  // which message; 0 if it was read from disk
    Micros sent_at = 0;
  };
  struct Domain {
    std::map<uint16_t, Known> templates;
    bool may_sample = false;  // it has a template to tell of sampling
    Micros heard_at = 0;
    uint64_t heard_in = 0;  // which message; 0 if it was read from disk
    Options options;
    uint64_t boot_learnt_in = 0;  // which message
    std::optional<uint32_t> last_sequence;
    bool has_fractions = false;  // a v5 header has given a part of a second
  };
  struct WaitingSet {
    Header header;
    uint16_t id;
    std::string records;  // after Record::kLead bytes of padding
    bool copied = false;
    uint64_t digest = 0;  // 0 unless it may have a copy
  };

  static DomainKey KeyOf(const Header& header) { return {header.session, header.protocol, header.domain}; }
  static WaitingSet Load(const pb::ExporterMemory::Set& saved);
  static pb::ExporterMemory::Set Save(const WaitingSet& set);
  void Wait(WaitingSet set);
  void NoteEnded(const WaitingSet& set);
  Domain& DomainOf(const Header& header);
  bool ForgetADomain(const Domain& but);
  uint32_t PresumedSampling(const Header& header, const Domain& domain) const;
  Session SessionOfV9(const Header& header) const;
  void JudgeV5Clock(const Header& header, std::span<Flow> flows);
  void ReadSets(Cursor sets, Message& message, std::vector<Flow>& flows);
  void ReadTemplates(Cursor set, bool options, Domain& domain, Message& message, std::vector<Flow>& flows);
  template <typename Which>
  void Withdraw(Domain& domain, Which which);
  void Define(Domain& domain, pb::ExporterMemory::Template definition, Message& message);
  void ReadRecords(Cursor set, Known& known, Domain& domain, Message& message, std::vector<Flow>& flows);
  void ReadWaiting(Message& message, uint16_t id, Domain& domain, std::vector<Flow>& flows);

  std::map<DomainKey, Domain> domains_;
  std::deque<WaitingSet> waiting_;
  std::vector<uint64_t> ended_;
  size_t max_waiting_sets_ = kMaxWaitingSets;
  size_t field_count_ = 0;
  uint64_t messages_ = 0;
  uint64_t abandoned_sets_ = 0;
  bool changed_ = false;
};

}  // namespace ripplemap::netflow
