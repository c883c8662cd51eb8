#include "plumbing/base/fuzzing.h"
#include "questions/perimeter/nftables_reader.h"
#include "questions/perimeter/policy_reader.h"

void ripplemap::Fuzz(std::string_view input) {
  const auto address = Address::FromV4(0x0a000001);
  MayRefuse([&] { perimeter::ReadPolicies(std::string(input), "p"); });
  MayRefuse([&] {
    for (const perimeter::Ruleset& rules : perimeter::ReadNftables(input, "p"))
      rules.Passed(rules.MarksOf({address}), {.to = {address, 80}}, perimeter::AddressSet::FamilyOf(address));
  });
}
