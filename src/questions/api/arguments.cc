#include <absl/strings/numbers.h>

#include <algorithm>

#include "questions/api/route.h"

namespace ripplemap::api {

Arguments::Arguments(const std::vector<Parameter>& parameters, Query query, Caller caller)
    : query_(std::move(query)), caller_(caller) {
  for (const auto& entry : query_) {
    if (std::ranges::count(parameters, entry.first, &Parameter::name) == 0) {
      throw Error("there is no parameter \"{}\"", entry.first);
    }
  }
  for (const Parameter& parameter : parameters) Check(parameter);
}

void Arguments::Check(const Parameter& parameter) {
  const std::string& name = parameter.name;
  if (!query_.contains(name)) {
    if (parameter.required) throw Error("{}: is missing", name);
    if (!parameter.choices.empty()) query_.emplace(name, parameter.choices[0]);
    return;
  }
  if (parameter.type != Parameter::kList && query_.count(name) > 1) throw Error("{}: is given twice", name);
  const std::string value = Text(name);
  uint32_t number = 0;
  if (parameter.type == Parameter::kNumber && !absl::SimpleAtoi(value, &number)) {
    throw Error("{}: \"{}\" is not a whole number from 0 up", name, value);
  }
  const auto choices =
      parameter.type == Parameter::kFlag ? std::vector<std::string>{"true", "false"} : parameter.choices;
  if (!choices.empty() && std::ranges::count(choices, value) == 0) {
    throw Error("{}: \"{}\" is not one of {}", name, value, fmt::join(choices, ", "));
  }
}

std::string Arguments::Text(const std::string& name) const {
  const auto found = query_.find(name);
  return found == query_.end() ? "" : found->second;
}

uint32_t Arguments::Number(const std::string& name, uint32_t otherwise) const {
  uint32_t number = 0;
  return absl::SimpleAtoi(Text(name), &number) ? number : otherwise;
}

std::vector<std::string> Arguments::List(const std::string& name) const {
  std::vector<std::string> values;
  for (auto [entry, end] = query_.equal_range(name); entry != end; ++entry) values.push_back(entry->second);
  return values;
}

}  // namespace ripplemap::api
