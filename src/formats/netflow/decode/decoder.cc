#include "formats/netflow/decode/decoder.h"

#include <xxhash.h>

#include <algorithm>

#include "formats/netflow/decode/v5.h"

namespace ripplemap::netflow {
namespace {
using Template = pb::ExporterMemory::Template;

constexpr uint32_t kMemoryFormat = 2;
constexpr size_t kSetHeaderLength = 4;
constexpr size_t kFieldLength = 4;
constexpr uint16_t kV9Templates = 0;
constexpr uint16_t kIpfixTemplates = 2;  // in both, the next ID is that of options templates
constexpr uint16_t kFirstDataSet = 256;
constexpr uint16_t kEnterpriseBit = 0x8000;
constexpr uint32_t kReverseEnterprise = 29305;
constexpr Micros kMostV5Jitter = 2 * kMillisecond;
constexpr size_t kLongestStrayPadding = 3;  // some exporters pad with other bytes than zero
constexpr size_t kWidestAlignment = 8;
constexpr size_t kV9HeaderLength = 20;

// However short it is, a template takes about as much memory as 16 fields.
size_t FieldsOf(const Template& definition) {
  constexpr size_t kFieldsOfOverhead = 16;
  return std::max<size_t>(definition.fields_size(), kFieldsOfOverhead);
}

void Unread(Message& message, const char* cause) {
  message.unread = cause;
  if (message.doubt == nullptr) message.doubt = cause;
}

void Skip(Message& message, const char* cause) {
  message.skipped_bytes = true;
  Unread(message, cause);
}

void ReadHeader(Cursor& bytes, Message& message) {
  Header& header = message.header;
  const size_t whole = bytes.rest().size() + sizeof header.protocol;
  const auto length = bytes.Read<uint16_t>();  // in v9 a count of records, which is often wrong
  if (header.protocol == kNetflow9) header.uptime_ms = bytes.Read<uint32_t>();
  header.export_time = bytes.Read<uint32_t>() * kSecond;
  header.sequence = bytes.Read<uint32_t>();
  header.domain = bytes.Read<uint32_t>();
  if (bytes.overrun() || (header.protocol == kIpfix && length > whole)) message.fault = "it is cut short";
}

// NetFlow v9 numbers its scopes apart from its fields. Returns IPFIX's element for one, or 0 to skip it.
uint16_t ElementOfV9Scope(uint16_t scope) {
  constexpr uint16_t kInterfaceScope = 2;
  constexpr uint16_t kLineCardScope = 3;
  constexpr uint16_t kIngressInterface = 10;
  constexpr uint16_t kLineCardId = 141;
  if (scope == kInterfaceScope) return kIngressInterface;
  return scope == kLineCardScope ? kLineCardId : 0;
}

Template ReadTemplate(Cursor& set, uint16_t protocol, bool options) {
  Template definition;
  definition.set_id(set.Read<uint16_t>());
  definition.set_options(options);
  size_t count = set.Read<uint16_t>();
  const size_t v9_scopes = options && protocol == kNetflow9 ? count / kFieldLength : 0;
  if (options && protocol == kNetflow9) count = (count + set.Read<uint16_t>()) / kFieldLength;
  if (options && protocol == kIpfix && count != 0) set.Read<uint16_t>();  // how many of them are the scope
  for (size_t i = 0; i < count && !set.overrun(); ++i) {
    pb::ExporterMemory::Field& field = *definition.add_fields();
    field.set_element(set.Read<uint16_t>());
    field.set_length(set.Read<uint16_t>());
    if (i < v9_scopes) field.set_element(ElementOfV9Scope(field.element()));
    if (protocol == kIpfix && (field.element() & kEnterpriseBit) != 0) {
      const bool reverse = set.Read<uint32_t>() == kReverseEnterprise;
      field.set_element(reverse ? field.element() - kEnterpriseBit + kReverse : 0);
    }
  }
  return definition;
}

bool IsPadding(std::string_view bytes) { return bytes.find_first_not_of('\0') == std::string_view::npos; }

// RFC 7011 lets padding be any bytes, but what is left of a set that its template doesn't fit looks like that
// too. So more than a few count only if they are one filler, and align the set.
bool EndsInPadding(std::string_view set, std::string_view rest) {
  if (rest.size() <= kLongestStrayPadding || IsPadding(rest)) return true;
  return rest.size() < kWidestAlignment && (set.size() + kSetHeaderLength) % kWidestAlignment == 0 &&
         rest.find_first_not_of(rest.front()) == std::string_view::npos;
}

struct Set {
  uint16_t id;
  std::string_view content;
};

// Nothing at the message's end, and if the set overruns it.
std::optional<Set> NextSet(Cursor& sets) {
  if (IsPadding(sets.rest())) return std::nullopt;
  const auto id = sets.Read<uint16_t>();
  const std::string_view content = sets.Take(sets.Read<uint16_t>() - kSetHeaderLength);
  if (sets.overrun()) return std::nullopt;
  return Set{id, content};
}

bool SetsFit(Cursor sets) {
  while (NextSet(sets)) {
  }
  return !sets.overrun();
}

}  // namespace

// It starts with its version and its agent's family of address, in four bytes each.
bool IsSflow(std::string_view bytes) {
  constexpr uint32_t kVersion = 5;
  Cursor cursor(bytes);
  const auto version = cursor.Read<uint32_t>();
  const auto family = cursor.Read<uint32_t>();
  return !cursor.overrun() && version >= 2 && version <= kVersion && (family == 1 || family == 2);
}

// NetFlow v9 states no length, but no set has a protocol's number for its ID.
size_t RawMessageLength(std::string_view bytes) {
  Cursor cursor(bytes);
  if (Cursor(cursor.Take(kV9HeaderLength)).Read<uint16_t>() != kNetflow9)
    return MessageLength(bytes).value_or(bytes.size());
  do {
    const size_t nonzero = cursor.rest().find_first_not_of('\0');
    if (nonzero == 0 || nonzero == std::string_view::npos) continue;
    const std::string_view next = cursor.rest().substr(nonzero - 1);
    // In a set of templates, the first byte that isn't zero is in the length.
    if ((nonzero == 1 || nonzero > kSetHeaderLength) && IsProtocol(Cursor(next).Read<uint16_t>()))
      return bytes.size() - next.size();
  } while (NextSet(cursor));
  return bytes.size();
}

std::optional<size_t> MessageLength(std::string_view bytes) {
  Cursor cursor(bytes);
  const auto protocol = cursor.Read<uint16_t>();
  const auto size = cursor.Read<uint16_t>();
  if (cursor.overrun()) return std::nullopt;
  if (protocol == kNetflow5) return kV5HeaderLength + size * kV5RecordLength;
  if (protocol == kIpfix && size >= kSetHeaderLength) return size;
  return std::nullopt;
}

uint64_t DigestOf(const pb::ExporterMemory::Set& set) {
  const std::string bytes = set.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

Decoder::Decoder(const pb::ExporterMemory& memory) {
  if (memory.format() > kMemoryFormat) return;
  for (const pb::ExporterMemory::Domain& saved : memory.domains()) {
    Domain& domain = domains_[{saved.session(), saved.protocol(), saved.id()}];
    Message none;
    for (const Template& definition : saved.templates()) {
      if ((saved.session() & kOverTcp) == 0) Define(domain, definition, none);
    }
    for (const auto& entry : saved.sampling())
      domain.options.sampling.Set(entry.first, {.one_in = entry.second});
  }
  for (const pb::ExporterMemory::Set& saved : memory.waiting_sets()) waiting_.push_back(Load(saved));
  changed_ = false;
  Abandon([](const Header& header) { return (header.session & kOverTcp) != 0; });
}

Message Decoder::Decode(std::string_view bytes, std::vector<Flow>& flows, Session session) {
  Message message{.header = {.session = session}, .number = ++messages_};
  if (IsOverUdp(session)) message.digest = XXH3_64bits(bytes.data(), bytes.size());
  Cursor whole(bytes);
  Cursor cursor(whole.Take(std::min(MessageLength(bytes).value_or(bytes.size()), kMaxMessageLength)));
  const uint16_t protocol = message.header.protocol = cursor.Read<uint16_t>();
  const size_t before = flows.size();
  if (protocol == kNetflow5) {
    ReadV5(cursor, message, flows);
    if (flows.size() > before) JudgeV5Clock(message.header, std::span(flows).subspan(before));
  } else if (protocol == kNetflow9 || protocol == kIpfix) {
    ReadHeader(cursor, message);
    if (protocol == kNetflow9) message.header.session = SessionOfV9(message.header);
    if (message.fault == nullptr && !SetsFit(cursor)) message.fault = "a set's length is wrong";
    if (message.fault == nullptr) ReadSets(cursor, message, flows);
  } else {
    message.fault = IsSflow(bytes) ? "it is sFlow, which is not read: export IPFIX or NetFlow"
                                   : "it is not NetFlow v5, NetFlow v9 or IPFIX";
  }
  if (message.fault != nullptr) flows.resize(before);
  if (!IsPadding(whole.rest())) Skip(message, "bytes after the message");
  if (flows.size() > before &&
      !CompleteFlags(std::span(flows).subspan(before), DomainOf(message.header).options))
    Unread(message, "flags unclear");
  return message;
}

// One v9 stream may come from several ports, but so may two processes' with the same domain. A port without
// templates is taken for another's only if its message is the next in that one's sequence.
Session Decoder::SessionOfV9(const Header& header) const {
  if (const auto own = domains_.find(KeyOf(header)); own != domains_.end() && !own->second.templates.empty())
    return header.session;
  for (const auto& [key, domain] : domains_) {
    const Session session = std::get<0>(key);
    if (key == DomainKey(session, kNetflow9, header.domain) && !domain.templates.empty() &&
        domain.last_sequence == header.sequence - 1)
      return session;
  }
  return header.session;
}

// A v5 start is only as fine as its header's time, which must keep step with the header's uptime.
void Decoder::JudgeV5Clock(const Header& header, std::span<Flow> flows) {
  Domain& domain = DomainOf(header);
  const Micros boot = header.export_time - header.uptime_ms * kMillisecond;
  const Micros earlier = std::exchange(domain.options.boot, boot);
  domain.has_fractions |= header.export_time % kSecond != 0;
  if (domain.has_fractions && (earlier == 0 || std::abs(boot - earlier) <= kMostV5Jitter)) return;
  for (Flow& flow : flows) flow.unit = kSecond;
}

// Templates that came over TCP are not sent again while their connection lasts, so those go last. Returns
// false if there is no other domain.
bool Decoder::ForgetADomain(const Domain& but) {
  const auto least = std::ranges::min_element(domains_, {}, [&](const auto& entry) {
    const Domain& domain = entry.second;
    const bool has_templates = !domain.templates.empty();
    return std::tuple(&domain == &but, has_templates && (std::get<0>(entry.first) & kOverTcp) != 0,
                      has_templates, domain.heard_in);
  });
  if (&least->second == &but) return false;
  Withdraw(least->second, [](const Template&) { return true; });
  domains_.erase(least);
  return true;
}

Decoder::Domain& Decoder::DomainOf(const Header& header) {
  Domain& domain = domains_[KeyOf(header)];
  if (domains_.size() > kMaxDomains) ForgetADomain(domain);
  domain.heard_in = messages_;
  if (domain.heard_at == 0) {  // those read from disk count as heard now
    for (auto& [key, other] : domains_)
      other.heard_at = other.heard_at == 0 ? header.export_time : other.heard_at;
  }
  domain.heard_at = header.export_time;
  return domain;
}

// Some exporters describe their sampling in one domain, or from one port, and send their flows in another.
uint32_t Decoder::PresumedSampling(const Header& header, const Domain& domain) const {
  if (!domain.options.sampling.all().empty()) return 1;
  uint32_t presumed = domain.may_sample ? kUnknownSampling : 1;
  for (const auto& [key, other] : domains_) {
    if (std::get<0>(key) == header.session || header.export_time - other.heard_at < kDescriptionLife)
      presumed = Sparser(presumed, other.options.sampling.sparsest());
  }
  return presumed;
}

void Decoder::ReadSets(Cursor sets, Message& message, std::vector<Flow>& flows) {
  Domain& domain = DomainOf(message.header);
  const uint16_t templates = message.header.protocol == kIpfix ? kIpfixTemplates : kV9Templates;
  domain.last_sequence = message.header.sequence;
  while (const std::optional<Set> next = NextSet(sets)) {
    const uint16_t id = next->id;
    const Cursor set(next->content);
    if (id == templates || id == templates + 1) {
      ReadTemplates(set, id != templates, domain, message, flows);
    } else if (const auto known = domain.templates.find(id); known != domain.templates.end()) {
      ReadRecords(set, known->second, domain, message, flows);
    } else if (id >= kFirstDataSet) {
      message.doubt = "no template";
      message.has_waiting_set = true;
      Wait({message.header, id, std::string(Record::kLead, '\0').append(set.rest())});
    } else {
      Skip(message, "unknown set");
    }
  }
  message.sampled =
      Sparser(domain.options.sampling.sparsest(), PresumedSampling(message.header, domain)) != 1;
}

void Decoder::ReadTemplates(Cursor set, bool options, Domain& domain, Message& message,
                            std::vector<Flow>& flows) {
  while (set.rest().size() >= kFieldLength && !IsPadding(set.rest())) {
    Template definition = ReadTemplate(set, message.header.protocol, options);
    const uint16_t id = definition.id();
    if (set.overrun()) {
      message.fault = "a template is cut short";
    } else if (definition.fields().empty()) {
      // Over UDP a withdrawal may come out of order, so RFC 7011 has it ignored.
      if (IsOverUdp(message.header.session)) continue;
      const bool all = id == kIpfixTemplates + options;
      Withdraw(domain,
               [&](const Template& known) { return all ? known.options() == options : known.id() == id; });
    } else if (id >= kFirstDataSet) {
      Define(domain, std::move(definition), message);
      if (domain.templates.contains(id)) ReadWaiting(message, id, domain, flows);
    }
  }
}

template <typename Which>
void Decoder::Withdraw(Domain& domain, Which which) {
  changed_ |= 0 < std::erase_if(domain.templates, [&](const auto& entry) {
                const Template& definition = entry.second.layout.definition();
                if (!which(definition)) return false;
                field_count_ -= FieldsOf(definition);
                return true;
              });
}

void Decoder::ForgetTemplates(Session session) {
  for (auto& [key, domain] : domains_) {
    if (std::get<0>(key) == session) Withdraw(domain, [](const Template&) { return true; });
  }
  // What it said of sampling may go for the next connection too.
  std::erase_if(domains_, [&](const auto& entry) {
    return std::get<0>(entry.first) == session && entry.second.options.sampling.all().empty();
  });
  Abandon([&](const Header& header) { return header.session == session; });
}

void Decoder::Abandon(const std::function<bool(const Header&)>& which) {
  const size_t count = std::erase_if(waiting_, [&](const WaitingSet& set) {
    if (!which(set.header)) return false;
    NoteEnded(set);
    return true;
  });
  abandoned_sets_ += count;
  changed_ |= count > 0;
}

void Decoder::Define(Domain& domain, Template definition, Message& message) {
  const uint16_t id = definition.id();
  if (const auto old = domain.templates.find(id); old != domain.templates.end()) {
    Known& known = old->second;
    known.sent_in = message.number;
    const Micros sent_at = std::exchange(known.sent_at, message.header.export_time);
    if (known.layout.definition().SerializeAsString() == definition.SerializeAsString()) return;
    // IPFIX doesn't count templates in its sequence, so the first that told of the change may have been lost.
    message.doubt = "template changed";
    if (message.replaced_template_time == 0 || (sent_at != 0 && sent_at < message.replaced_template_time))
      message.replaced_template_time = sent_at;
    Withdraw(domain, [id](const Template& other) { return other.id() == id; });
  }
  while (field_count_ + FieldsOf(definition) > kMaxFields) {
    if (ForgetADomain(domain)) continue;
    message.fault = "its exporter has too many templates";
    return;
  }
  field_count_ += FieldsOf(definition);
  Known known{.layout = Layout(std::move(definition)),
              .sent_in = message.number,
              .sent_at = message.header.export_time};
  domain.may_sample |= known.layout.definition().options() && MayDeclareSampling(known.layout.Blank());
  domain.templates.emplace(id, std::move(known));
  changed_ = true;
}

void Decoder::ReadRecords(Cursor set, Known& known, Domain& domain, Message& message,
                          std::vector<Flow>& flows) {
  Layout& layout = known.layout;
  if (known.sent_in < message.oldest_template) {
    message.oldest_template = known.sent_in;
    message.oldest_template_time = known.sent_at;
  }
  const size_t before = flows.size();
  const std::string_view records = set.rest();
  if (layout.holds_flows()) {
    domain.options.presumed_sampling = PresumedSampling(message.header, domain);
    ReadFlows(set, layout, message.header, domain.options, flows);
    message.flows += flows.size() - before;
  } else {
    while (const std::optional<Record> record = layout.Next(set)) {
      ++message.other_records;
      const OptionsNews news = ReadOptions(*record, message.header.export_time, domain.options);
      changed_ |= news.sampling_changed;
      if (news.more_missed) message.doubt = "exporter dropped records";
      if (record->Has(Slot::kBootMillis)) domain.boot_learnt_in = messages_;
    }
  }
  if (set.overrun()) message.fault = "a record overruns its set";
  if (!EndsInPadding(records, set.rest())) {
    Skip(message, "template does not fit");
    flows.resize(before);
  } else if (!IsPadding(records) && !layout.definition().options() &&
             LackEnds(layout.Blank(), std::span(flows).subspan(before))) {
    Unread(message, "fields missing");
  }
}

void Decoder::ReadWaiting(Message& message, uint16_t id, Domain& domain, std::vector<Flow>& flows) {
  for (auto set = waiting_.begin(); set != waiting_.end();) {
    if (set->id != id || KeyOf(set->header) != KeyOf(message.header)) {
      ++set;
      continue;
    }
    Message earlier{.header = set->header};
    const size_t before = flows.size();
    ReadRecords(Cursor(std::string_view(set->records).substr(Record::kLead)), domain.templates.at(id), domain,
                earlier, flows);
    for (Flow& flow : std::span(flows).subspan(before)) flow.waited = true;
    if (earlier.fault != nullptr) flows.resize(before);
    if (earlier.fault != nullptr || earlier.unread != nullptr)
      Unread(message, earlier.fault != nullptr ? "template does not fit" : earlier.unread);
    message.skipped_bytes |= earlier.fault != nullptr || earlier.skipped_bytes;
    NoteEnded(*set);
    set = waiting_.erase(set);
    changed_ = true;
  }
}

Decoder::WaitingSet Decoder::Load(const pb::ExporterMemory::Set& saved) {
  return {.header = {.session = saved.session(),
                     .protocol = static_cast<uint16_t>(saved.protocol()),
                     .domain = saved.domain(),
                     .export_time = saved.export_time_us(),
                     .uptime_ms = saved.uptime_ms()},
          .id = static_cast<uint16_t>(saved.id()),
          .records = std::string(Record::kLead, '\0') + saved.records(),
          .digest = DigestOf(saved)};
}

pb::ExporterMemory::Set Decoder::Save(const WaitingSet& set) {
  pb::ExporterMemory::Set saved;
  saved.set_session(set.header.session);
  saved.set_protocol(set.header.protocol);
  saved.set_domain(set.header.domain);
  saved.set_export_time_us(set.header.export_time);
  saved.set_uptime_ms(set.header.uptime_ms);
  saved.set_id(set.id);
  saved.set_records(set.records.substr(Record::kLead));
  return saved;
}

void Decoder::Wait(WaitingSet set) {
  if (waiting_.size() >= max_waiting_sets_) {
    NoteEnded(waiting_.front());
    waiting_.pop_front();
    ++abandoned_sets_;
  } else {
    changed_ = true;
  }
  set.copied |= !IsOverUdp(set.header.session);
  waiting_.push_back(std::move(set));
}

void Decoder::NoteEnded(const WaitingSet& set) {
  if (set.digest != 0) ended_.push_back(set.digest);
}

std::optional<Micros> Decoder::waiting_since() const {
  if (waiting_.empty()) return std::nullopt;
  const auto time = [](const WaitingSet& set) { return set.header.export_time; };
  return time(*std::ranges::min_element(waiting_, {}, time));
}

bool Decoder::has_uncopied_sets() const { return !std::ranges::all_of(waiting_, &WaitingSet::copied); }

Decoder::SetNews Decoder::TakeSetNews(int64_t& room) {
  SetNews news = {.ended = std::exchange(ended_, {})};
  for (WaitingSet& set : waiting_) {
    if (room <= 0 || std::exchange(set.copied, true)) continue;
    const pb::ExporterMemory::Set& saved = news.begun.emplace_back(Save(set));
    set.digest = DigestOf(saved);
    room -= static_cast<int64_t>(saved.ByteSizeLong());
  }
  return news;
}

void Decoder::Adopt(const pb::ExporterMemory::Set& set, std::vector<Flow>& flows) {
  WaitingSet copy = Load(set);
  copy.copied = true;
  const auto is_same = [&](const WaitingSet& other) { return other.digest == copy.digest; };
  if (std::ranges::any_of(waiting_, is_same) || std::ranges::count(ended_, copy.digest) > 0) return;
  Message message{.header = copy.header};
  const uint16_t id = copy.id;
  Wait(std::move(copy));
  const auto domain = domains_.find(KeyOf(message.header));
  if (domain == domains_.end() || !domain->second.templates.contains(id)) return;
  const size_t before = flows.size();
  ReadWaiting(message, id, domain->second, flows);
  if (flows.size() > before) CompleteFlags(std::span(flows).subspan(before), domain->second.options);
  abandoned_sets_ += message.skipped_bytes ? 1 : 0;
}

void Decoder::ForgetBootTime(const Header& header) {
  const auto domain = domains_.find(KeyOf(header));
  if (domain != domains_.end() && domain->second.boot_learnt_in != messages_) domain->second.options.boot = 0;
}

std::optional<pb::ExporterMemory> Decoder::TakeChangedMemory() {
  if (!std::exchange(changed_, false)) return std::nullopt;
  pb::ExporterMemory memory;
  memory.set_format(kMemoryFormat);
  for (const auto& [key, domain] : domains_) {
    pb::ExporterMemory::Domain& saved = *memory.add_domains();
    const auto [session, protocol, domain_id] = key;
    saved.set_session(session);
    saved.set_protocol(protocol);
    saved.set_id(domain_id);
    for (const auto& [id, known] : domain.templates) *saved.add_templates() = known.layout.definition();
    for (const auto& [sampler, selector] : domain.options.sampling.all())
      (*saved.mutable_sampling())[sampler] = selector.one_in;
  }
  for (const WaitingSet& set : waiting_) *memory.add_waiting_sets() = Save(set);
  return memory;
}

}  // namespace ripplemap::netflow
