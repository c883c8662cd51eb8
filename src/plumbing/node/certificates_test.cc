#include "plumbing/node/certificates.h"

#include <gmock/gmock.h>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/node/keyring.h"
#include "plumbing/pki/authority.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

TEST(Certificates, ThePagesIsShortLivedAndWarnsBeforeItExpires) {
  const TemporaryFolder folder;
  const Authority authority;
  const Identity identity{Role::kController, "c"};
  WriteFile(folder.path() / "node.pem", authority.Issue(identity).certificate);
  WriteFile(folder.path() / "page.pem", authority.Issue(identity, {}, kPageCertificateLifetime).certificate);
  pb::Config config;
  config.mutable_tls()->set_certificate(folder.path() / "node.pem");
  config.mutable_controller()->mutable_page_tls()->set_certificate(folder.path() / "page.pem");

  const Expiries expiries = Keyring(config).expiries();
  const Micros end = expiries.at("page.pem").expires;
  EXPECT_LT(end - SystemClock().Now(), 824 * kDay);
  EXPECT_THAT(ExpiryWarnings(expiries, end - kLongestNotice - 1), testing::IsEmpty());
  EXPECT_THAT(ExpiryWarnings(expiries, end - 9 * kDay),
              ElementsAre(StartsWith("page.pem expires in 9 days")));
  EXPECT_THAT(ExpiryWarnings(expiries, end), ElementsAre(StartsWith("page.pem has expired")));
}

TEST(Certificates, ARenewalIsUsedAtOnceAndAfterARestartUntilTheKeyIsReplaced) {
  const TemporaryFolder folder;
  const Authority authority;
  pb::Config config;
  config.set_data_dir(folder.path() / "data");
  config.mutable_tls()->set_certificate(folder.path() / "node.pem");
  const Holder holder{{Role::kAgent, "a"}, 1};
  const std::string request = KeyRequest(NewKey());
  const std::string first = authority.Certify(holder, request, kHour);
  const std::string renewed = authority.Certify(holder, request, kDay);
  WriteFile(config.tls().certificate(), first);

  Keyring keyring(config);
  const Credentials::Files followed = keyring.Follow(config.tls()).followed.value_or(Credentials::Files());
  const Micros half = ValidityOf(first).issued + kHour / 2;
  EXPECT_THAT(keyring.Due(half - 1), testing::IsEmpty());
  EXPECT_THAT(keyring.Due(half), ElementsAre(first));
  keyring.Take(renewed);
  keyring.Take(authority.Issue(holder.identity).certificate);
  EXPECT_EQ(ReadFile(followed.certificate), renewed);
  EXPECT_EQ(Keyring(config).Follow(config.tls()).certificate, renewed);

  const std::string replacement = authority.Issue(holder.identity, {}, kHour).certificate;
  WriteFile(config.tls().certificate(), replacement);
  EXPECT_EQ(Keyring(config).Follow(config.tls()).certificate, replacement);
}

}  // namespace
}  // namespace ripplemap
