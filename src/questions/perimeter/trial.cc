#include "questions/perimeter/trial.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/request_scope.h"
#include "questions/perimeter/dry_run.h"
#include "questions/perimeter/nft_listing.h"

namespace ripplemap::perimeter {
namespace {

using nft::Cursor;
using nft::Words;

Address ReadAddress(Cursor& in) {
  const std::optional<Address> address = Address::Parse(in.Word());
  in.Require(address && in.Take("."));
  return *address;
}

uint64_t ReadCounter(Cursor& in) {
  if (!in.Take("counter packets"))
    throw Error("its counters are missing; list the loaded rules, without nft's -s or --stateless");
  uint64_t packets = 0;
  in.Require(absl::SimpleAtoi(in.Word(), &packets));
  return packets;
}

std::vector<Words> ElementsIn(Words set) {
  for (const Words statement : nft::Parts(set, ";")) {
    if (Cursor in(statement); in.Take("elements =")) return nft::ElementsOf(in.Group());
  }
  return {};
}

// A table for all hosts doesn't say where it was listed, so an unlisted address may be any member's.
ServiceId ServiceCalled(const Perimeter& perimeter, HostId host, const Destination& to) {
  const Catalog& catalog = perimeter.graph().catalog();
  const ServiceId service = ServiceAt(catalog, host, to);
  if (service != kNoService || host != kNoHost) return service;
  std::set<ServiceId> services;
  for (const HostId inside : perimeter.hosts()) services.insert(ServiceAt(catalog, inside, to));
  std::erase_if(services, [&](ServiceId id) { return id == kNoService || !perimeter.IsInside(id); });
  return services.size() == 1 ? *services.begin() : kNoService;
}

void ReadNote(const Perimeter& perimeter, HostId host, Cursor in, pb::Perimeter::Trial::Noted& out) {
  RequestScope::Check();
  const Catalog& catalog = perimeter.graph().catalog();
  const Address client = ReadAddress(in);
  Destination to = {.address = ReadAddress(in), .udp = in.Take("udp=17 .")};
  if (!to.udp) in.Expect("tcp=6 .");
  to.port = in.Port(in.Word());
  out.set_packets(ReadCounter(in));

  Passage passage = {.host = catalog.FindHost(client, host),
                     .addresses = AddressRange::Of(client),
                     .to = ServiceCalled(perimeter, host, to),
                     .server = to};
  // Only egress limits refuse a call to a service outside, and only the host's own or its containers'.
  if (passage.host == kNoHost && passage.to != kNoService && !perimeter.IsInside(passage.to))
    passage.host = host;
  if (host != kNoHost) out.set_host(catalog.host(host).name());
  if (passage.host != kNoHost) out.set_client(catalog.host(passage.host).name());
  if (passage.to != kNoService) out.set_service(catalog.service(passage.to).name());
  out.set_client_address(client.ToString());
  out.set_server_address(to.address.ToString());
  out.set_port(to.port);
  out.set_udp(to.udp);
  out.set_line(ToLine(perimeter.graph(), passage));
}

void ReadTable(const Perimeter& perimeter, const nft::ListedTable& table, HostId host,
               pb::Perimeter::Trial& trial) {
  bool has_elements = false;
  for (const nft::ListedTable::Item& item : table.items) {
    if (item.name == kUnnotedChain) {
      for (const Words rule : nft::Parts(item.body, ";")) {
        Cursor in(rule);
        trial.set_unnoted_packets(trial.unnoted_packets() + ReadCounter(in));
      }
    }
    if (item.is_chain) continue;
    const std::vector<Words> elements = ElementsIn(item.body);
    has_elements |= !elements.empty();
    if (!item.name.starts_with(kNotedSet)) continue;
    for (const Words element : elements) ReadNote(perimeter, host, Cursor(element), *trial.add_noted());
  }
  if (!has_elements) throw Error("its sets have no elements; list them without nft's -t or --terse");
}

}  // namespace

void ReadTrial(const Perimeter& perimeter, std::string_view listings, const std::string& name,
               pb::Perimeter& answer) {
  pb::Perimeter::Trial& trial = *answer.mutable_trial();
  nft::Coverage coverage(perimeter);
  bool for_all = false;
  try {
    const nft::Listing listing(listings, {.name = name, .trial = true});
    for_all = std::ranges::any_of(listing.tables(), [](const auto& table) { return !table.host; });
    trial.set_listings(listing.tables().size());
    for (const nft::ListedTable& table : listing.tables())
      ReadTable(perimeter, table, coverage.Add(table.host), trial);
  } catch (const Error& error) {
    throw Error("the trial: {}", error.what());
  }
  std::stable_sort(trial.mutable_noted()->begin(), trial.mutable_noted()->end(),
                   [](const auto& a, const auto& b) { return a.packets() > b.packets(); });
  coverage.Warn("NOT TRIED: there is no listing of the trial", answer);
  if (for_all && trial.listings() < perimeter.hosts().size()) {
    answer.add_warnings(fmt::format(
        "NOT TRIED: each host keeps its own notes, and the perimeter has {} but only {}.",
        query::Count(perimeter.hosts().size(), "host"), query::Count(trial.listings(), "listing")));
  }
  if (trial.unnoted_packets() > 0) {
    answer.add_warnings(
        fmt::format("INCOMPLETE: the rules would also have refused {} for which the notes had no room.",
                    query::Count(trial.unnoted_packets(), "packet")));
  }
}

}  // namespace ripplemap::perimeter
