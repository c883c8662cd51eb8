#include "plumbing/node/certificates.h"

#include <fmt/format.h>

#include <filesystem>

#include "plumbing/base/file.h"
#include "plumbing/pki/authority.h"

namespace ripplemap {

Expiries ReadExpiries(const pb::Config& config) {
  Expiries expiries;
  for (const pb::TlsFiles* files : {&config.tls(), &config.etcd_tls(), &config.controller().page_tls()}) {
    for (const std::filesystem::path file : {files->authority(), files->certificate()}) {
      if (!file.empty()) expiries[file.filename()] = ExpiryOf(ReadFile(file));
    }
  }
  return expiries;
}

std::vector<std::string> ExpiryWarnings(const Expiries& expiries, Micros now) {
  std::vector<std::string> warnings;
  for (const auto& [file, expiry] : expiries) {
    if (expiry - now > kRenewalNotice) continue;
    warnings.push_back(fmt::format(
        "{} {}; to renew it, run `ripplemap init` again, copy the new files and restart the node", file,
        expiry <= now ? "has expired" : fmt::format("expires in {} days", (expiry - now) / kDay)));
  }
  return warnings;
}

}  // namespace ripplemap
