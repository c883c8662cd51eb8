#include "plumbing/pki/token.h"

#include <absl/strings/escaping.h>
#include <sys/random.h>

#include "plumbing/base/descriptor.h"

namespace ripplemap {

std::string NewToken() {
  constexpr size_t kTokenBytes = 32;
  std::string bytes(kTokenBytes, '\0');
  CheckSystem(getrandom(bytes.data(), bytes.size(), 0), "getrandom");
  return absl::BytesToHexString(bytes);
}

}  // namespace ripplemap
