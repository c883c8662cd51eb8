#include "plumbing/base/error.h"
#include "questions/perimeter/nftables_reader.h"
#include "questions/perimeter/policy_reader.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace perimeter = ripplemap::perimeter;
  const std::string text(reinterpret_cast<const char*>(data), size);
  const auto address = ripplemap::Address::FromV4(0x0a000001);
  try {
    if (!text.starts_with("table")) perimeter::ReadPolicies(text, "p");
    for (const perimeter::Ruleset& rules : perimeter::ReadNftables(text, "p"))
      rules.Passed(rules.MarksOf({address}), {.to = {address, 80}}, perimeter::AddressSet::FamilyOf(address));
  } catch (const ripplemap::Error&) {
    // Refusing is the one failure allowed.
  }
  return 0;
}
