// Objects from an API server, which come and then go.
#include "clients/kubernetes/estate.h"
#include "plumbing/base/fuzzing.h"

void ripplemap::Fuzz(std::string_view input) {
  constexpr Micros kNow = 1'800'000'000 * kSecond;
  kubernetes::Estate estate({}, {});
  kubernetes::JsonParser parser;
  for (const bool comes : {true, false}) {
    for (const std::string& text : PartsOf(input)) {
      MayRefuse([&] {
        const kubernetes::Json object = parser.Parse(text);
        for (const kubernetes::Resource& resource : kubernetes::kResources) {
          if (resource.kind != object["kind"].Text()) continue;
          if (comes) estate.Put(resource.kind, object, kNow);
          if (!comes) estate.Remove(resource.kind, object["metadata"]["uid"].String(), kNow);
        }
      });
      estate.TakeChanges(kNow);
    }
  }
}
