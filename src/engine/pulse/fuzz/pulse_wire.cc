// What agents pack into their batches and reports.
#include "engine/depends/held_answer.h"
#include "engine/pulse/wire.h"
#include "plumbing/base/fuzzing.h"
#include "plumbing/base/packed_addresses.h"

void ripplemap::Fuzz(std::string_view input) {
  UnpackLog(input);
  UnpackSums(input);
  UnpackAnswers(input);
  MayRefuse([&] { UnpackAddresses(input); });
}
