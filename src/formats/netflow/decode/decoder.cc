#include "formats/netflow/decode/decoder.h"

#include <algorithm>

#include "formats/netflow/decode/v5.h"

namespace ripplemap::netflow {
namespace {
using Template = pb::ExporterMemory::Template;

constexpr uint32_t kMemoryFormat = 1;
constexpr size_t kSetHeaderLength = 4;
constexpr size_t kFieldLength = 4;
constexpr uint16_t kV9Templates = 0;
constexpr uint16_t kIpfixTemplates = 2;  // in both, the next ID is that of options templates
constexpr uint16_t kFirstDataSet = 256;
constexpr uint16_t kEnterpriseBit = 0x8000;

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
      set.Read<uint32_t>();
      field.set_element(0);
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
  if (memory.format() != kMemoryFormat) return;
  for (const pb::ExporterMemory::Domain& saved : memory.domains()) {
    Domain& domain = domains_[{saved.protocol(), saved.id()}];
    for (const Template& definition : saved.templates()) Define(domain, definition);
    for (const auto& entry : saved.sampling()) domain.options.sampling.Set(entry.first, entry.second);
  }
  changed_ = false;
}

Message Decoder::Decode(std::string_view bytes, std::vector<Flow>& flows) {
  ++messages_;
  Message message;
  Cursor cursor(bytes.substr(0, std::min(MessageLength(bytes).value_or(bytes.size()), kMaxMessageLength)));
  const uint16_t protocol = message.header.protocol = cursor.Read<uint16_t>();
  if (protocol == kNetflow5) {
    ReadV5(cursor, message, flows);
  } else if (protocol == kNetflow9 || protocol == kIpfix) {
    ReadHeader(cursor, message);
    if (!cursor.overrun()) ReadSets(cursor, message, flows);
  } else {
    message.fault = "it is not NetFlow v5, NetFlow v9 or IPFIX";
  }
  return message;
}

void Decoder::ReadSets(Cursor sets, Message& message, std::vector<Flow>& flows) {
  const std::pair key(message.header.protocol, message.header.domain);
  if (domains_.size() >= kMaxDomains && !domains_.contains(key)) {
    message.fault = "its exporter has too many observation domains";
    return;
  }
  Domain& domain = domains_[key];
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
    } else if (const auto layout = domain.layouts.find(id); layout != domain.layouts.end()) {
      ReadRecords(set, layout->second, domain, message, flows);
    } else if (id >= kFirstDataSet) {
      ++message.sets_without_template;
      if (waiting_.size() == kMaxWaitingSets) waiting_.pop_front();
      waiting_.push_back({message.header, id, std::string(Record::kLead, '\0').append(set.rest())});
    }
  }
}

void Decoder::ReadTemplates(Cursor set, bool options, Domain& domain, Message& message,
                            std::vector<Flow>& flows) {
  while (set.rest().size() >= kFieldLength && !IsPadding(set.rest())) {
    Template definition = ReadTemplate(set, message.header.protocol, options);
    const uint16_t id = definition.id();
    if (set.overrun()) {
      message.fault = "a template is cut short";
    } else if (id >= kFirstDataSet && !Define(domain, std::move(definition))) {
      message.fault = "its exporter has too many templates";
    } else if (domain.layouts.contains(id)) {
      ReadWaiting(message.header, id, domain, flows);
    }
  }
}

// A definition without fields withdraws the template.
bool Decoder::Define(Domain& domain, Template definition) {
  const uint16_t id = definition.id();
  if (const auto old = domain.layouts.find(id); old != domain.layouts.end()) {
    if (old->second.definition().SerializeAsString() == definition.SerializeAsString()) return true;
    field_count_ -= old->second.definition().fields_size();
    domain.layouts.erase(old);
    changed_ = true;
  }
  if (definition.fields().empty()) return true;
  if (field_count_ + definition.fields_size() > kMaxFields) return false;
  field_count_ += definition.fields_size();
  domain.layouts.emplace(id, std::move(definition));
  changed_ = true;
  return true;
}

void Decoder::ReadRecords(Cursor set, Layout& layout, Domain& domain, Message& message,
                          std::vector<Flow>& flows) {
  if (layout.holds_flows()) {
    const size_t before = flows.size();
    ReadFlows(set, layout, message.header, domain.options, flows);
    message.flows += flows.size() - before;
  } else {
    while (const std::optional<Record> record = layout.Next(set)) {
      ++message.other_records;
      changed_ |= ReadOptions(*record, domain.options);
      if (record->Has(Slot::kBootMillis)) domain.boot_learnt_in = messages_;
    }
  }
  if (set.overrun()) message.fault = "a record overruns its set";
}

void Decoder::ReadWaiting(const Header& header, uint16_t id, Domain& domain, std::vector<Flow>& flows) {
  for (auto set = waiting_.begin(); set != waiting_.end();) {
    if (set->id != id || set->header.protocol != header.protocol || set->header.domain != header.domain) {
      ++set;
      continue;
    }
    Message earlier{.header = set->header};
    ReadRecords(Cursor(std::string_view(set->records).substr(Record::kLead)), domain.layouts.at(id), domain,
                earlier, flows);
    set = waiting_.erase(set);
  }
}

void Decoder::ForgetBootTime(const Header& header) {
  const auto domain = domains_.find({header.protocol, header.domain});
  if (domain != domains_.end() && domain->second.boot_learnt_in != messages_) domain->second.options.boot = 0;
}

std::optional<pb::ExporterMemory> Decoder::TakeChangedMemory() {
  if (!std::exchange(changed_, false)) return std::nullopt;
  pb::ExporterMemory memory;
  memory.set_format(kMemoryFormat);
  for (const auto& [key, domain] : domains_) {
    pb::ExporterMemory::Domain& saved = *memory.add_domains();
    saved.set_protocol(key.first);
    saved.set_id(key.second);
    for (const auto& [id, layout] : domain.layouts) *saved.add_templates() = layout.definition();
    for (const auto& [sampler, one_in] : domain.options.sampling.all())
      (*saved.mutable_sampling())[sampler] = one_in;
  }
  return memory;
}

}  // namespace ripplemap::netflow
