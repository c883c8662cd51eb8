#include "formats/netflow/decode/decoder.h"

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

}  // namespace

std::optional<size_t> MessageLength(std::string_view bytes) {
  Cursor cursor(bytes);
  const auto protocol = cursor.Read<uint16_t>();
  const auto size = cursor.Read<uint16_t>();
  if (cursor.overrun()) return std::nullopt;
  if (protocol == kNetflow5) return kV5HeaderLength + size * kV5RecordLength;
  if (protocol == kIpfix && size >= kSetHeaderLength) return size;
  return std::nullopt;
}

Decoder::Decoder(const pb::ExporterMemory& memory) {
  if (memory.format() > kMemoryFormat) return;
  for (const pb::ExporterMemory::Domain& saved : memory.domains()) {
    Domain& domain = domains_[{saved.session(), saved.protocol(), saved.id()}];
    Message none;
    for (const Template& definition : saved.templates()) Define(domain, definition, none);
    for (const auto& entry : saved.sampling())
      domain.options.sampling.Set(entry.first, {.one_in = entry.second});
  }
  changed_ = false;
}

Message Decoder::Decode(std::string_view bytes, std::vector<Flow>& flows, Session session) {
  Message message{.header = {.session = session}, .number = ++messages_};
  Cursor cursor(bytes.substr(0, std::min(MessageLength(bytes).value_or(bytes.size()), kMaxMessageLength)));
  const uint16_t protocol = message.header.protocol = cursor.Read<uint16_t>();
  const size_t before = flows.size();
  if (protocol == kNetflow5) {
    ReadV5(cursor, message, flows);
    if (flows.size() > before) JudgeV5Clock(message.header, std::span(flows).subspan(before));
  } else if (protocol == kNetflow9 || protocol == kIpfix) {
    ReadHeader(cursor, message);
    if (!cursor.overrun()) ReadSets(cursor, message, flows);
  } else {
    message.fault = "it is not NetFlow v5, NetFlow v9 or IPFIX";
  }
  if (flows.size() > before &&
      !CompleteFlags(std::span(flows).subspan(before), DomainOf(message.header).options))
    message.doubt = "flags unclear";
  return message;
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

Decoder::Domain& Decoder::DomainOf(const Header& header) {
  if (domains_.size() >= kMaxDomains && !domains_.contains(KeyOf(header))) {
    const auto idle =
        std::ranges::min_element(domains_, {}, [](const auto& entry) { return entry.second.heard_at; });
    for (const auto& [id, known] : idle->second.templates)
      field_count_ -= known.layout.definition().fields_size();
    domains_.erase(idle);
  }
  Domain& domain = domains_[KeyOf(header)];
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
  while (!IsPadding(sets.rest())) {
    const auto id = sets.Read<uint16_t>();
    const auto length = sets.Read<uint16_t>();
    const Cursor set(sets.Take(length - kSetHeaderLength));
    if (sets.overrun()) {
      message.fault = "a set's length is wrong";
      return;
    }
    if (id == templates || id == templates + 1) {
      ReadTemplates(set, id != templates, domain, message, flows);
    } else if (const auto known = domain.templates.find(id); known != domain.templates.end()) {
      ReadRecords(set, known->second, domain, message, flows);
    } else if (id >= kFirstDataSet) {
      message.doubt = "no template";
      if (waiting_.size() == kMaxWaitingSets) waiting_.pop_front();
      waiting_.push_back({message.header, id, std::string(Record::kLead, '\0').append(set.rest())});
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
    } else if (id >= kFirstDataSet) {
      Define(domain, std::move(definition), message);
      if (domain.templates.contains(id)) ReadWaiting(message.header, id, domain, flows);
    }
  }
}

// A definition without fields withdraws the template.
void Decoder::Define(Domain& domain, Template definition, Message& message) {
  const uint16_t id = definition.id();
  if (const auto old = domain.templates.find(id); old != domain.templates.end()) {
    Known& known = old->second;
    known.sent_in = message.number;
    known.sent_at = message.header.export_time;
    if (known.layout.definition().SerializeAsString() == definition.SerializeAsString()) return;
    // IPFIX doesn't count templates in its sequence, so the first that told of the change may have been lost.
    if (!definition.fields().empty()) message.doubt = "template changed";
    field_count_ -= known.layout.definition().fields_size();
    domain.templates.erase(old);
    changed_ = true;
  }
  if (definition.fields().empty()) return;
  if (field_count_ + definition.fields_size() > kMaxFields) {
    message.fault = "its exporter has too many templates";
    return;
  }
  field_count_ += definition.fields_size();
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
  const bool has_records = !IsPadding(set.rest());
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
  if (set.rest().size() > kLongestStrayPadding && !IsPadding(set.rest()))
    message.doubt = "template does not fit";
  if (message.doubt == nullptr && has_records && !layout.definition().options() &&
      LackEnds(layout.Blank(), std::span(flows).subspan(before)))
    message.doubt = "fields missing";
}

void Decoder::ReadWaiting(const Header& header, uint16_t id, Domain& domain, std::vector<Flow>& flows) {
  for (auto set = waiting_.begin(); set != waiting_.end();) {
    if (set->id != id || KeyOf(set->header) != KeyOf(header)) {
      ++set;
      continue;
    }
    Message earlier{.header = set->header};
    const size_t before = flows.size();
    ReadRecords(Cursor(std::string_view(set->records).substr(Record::kLead)), domain.templates.at(id), domain,
                earlier, flows);
    for (Flow& flow : std::span(flows).subspan(before)) flow.waited = true;
    set = waiting_.erase(set);
  }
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
  return memory;
}

}  // namespace ripplemap::netflow
