#include "questions/monitor/selectors.h"

#include <absl/strings/ascii.h>

#include "engine/catalog/program_names.h"
#include "formats/catalog_file/never_rules.h"
#include "plumbing/base/error.h"

namespace ripplemap::monitor {
namespace {

std::string Folded(const std::string& text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
}

bool FitsExactly(const std::string& selector, const pb::Catalog::Service& service) {
  if (MatchesPattern(selector, service.name())) return true;
  const size_t equals = selector.find('=');
  if (equals == std::string::npos) return false;
  const auto label = service.labels().find(selector.substr(0, equals));
  return label != service.labels().end() && MatchesPattern(selector.substr(equals + 1), label->second);
}

}  // namespace

SelectorIndex::SelectorIndex(const query::Graph& graph) : graph_(graph) {
  for (const ServiceId id : graph.services()) {
    names_[Folded(graph.name(id))].push_back(id);
    for (const auto& [key, value] : graph.entry(id).labels())
      labels_[Folded(key)][Folded(value)].push_back(id);
  }
}

void SelectorIndex::AddFits(const std::string& pattern, const ByText& texts, std::vector<ServiceId>& fits) {
  const auto add = [&](const std::vector<ServiceId>& ids) {
    fits.insert(fits.end(), ids.begin(), ids.end());
  };
  if (pattern.find('*') == std::string::npos) {
    if (const auto found = texts.find(pattern); found != texts.end()) add(found->second);
    return;
  }
  const std::string_view start = std::string_view(pattern).substr(0, pattern.find('*'));
  for (const auto& [text, ids] : texts) {
    if (text.starts_with(start) && MatchesPattern(pattern, text)) add(ids);
  }
}

std::vector<ServiceId> SelectorIndex::InAnyCase(const std::string& selector) const {
  graph_.RefuseFormer(selector);
  std::vector<ServiceId> fits;
  if (selector.find('*') != std::string::npos) AddFits(Folded(selector), names_, fits);
  if (const ServiceId named = graph_.Find(selector); named != kNoService) fits.push_back(named);
  const size_t equals = selector.find('=');
  if (equals == std::string::npos) return fits;
  if (const auto values = labels_.find(Folded(selector.substr(0, equals))); values != labels_.end())
    AddFits(Folded(selector.substr(equals + 1)), values->second, fits);
  return fits;
}

query::ServiceSet SelectorIndex::Restricted(const Selectors& selectors) const {
  query::ServiceSet chosen(graph_.size());
  for (const std::string& selector : selectors) {
    bool fits = selector == kOutsideSelector;
    for (const ServiceId id : InAnyCase(selector)) {
      chosen[id] = true;
      // The map's lists may keep a service's old name, under which nothing is recorded any more.
      fits = fits || !graph_.IsRetired(id);
    }
    if (!fits) throw Error("no service fits {:?}", selector);
  }
  return chosen;
}

std::vector<ServiceId> SelectorIndex::Excepted(const std::string& selector) const {
  std::vector<ServiceId> fits = InAnyCase(selector);
  std::erase_if(fits, [&](ServiceId id) { return !FitsExactly(selector, graph_.entry(id)); });
  return fits;
}

}  // namespace ripplemap::monitor
