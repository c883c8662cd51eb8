#include "plumbing/pki/authority.h"

#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

TEST(Authority, NamesAnyHostAfterBeingReloaded) {
  const Authority first;
  const Identity agent{Role::kAgent, "köln_1, OU=operator" + std::string(200, 'x')};
  const Credentials credentials = Authority(first.certificate(), first.key()).Issue(agent);
  EXPECT_EQ(IdentityIn(credentials.certificate), agent);
  EXPECT_NO_THROW(CheckCredentials(credentials));
  EXPECT_EQ(IdentityIn(first.certificate()), std::nullopt);
}

TEST(Authority, CheckSaysWhatDoesNotFit) {
  const Credentials ours = Authority().Issue({Role::kReader, "r"});
  const Credentials theirs = Authority().Issue({Role::kReader, "r"});
  EXPECT_THAT(
      [&] {
        CheckCredentials({ours.authority, ours.certificate, theirs.key});
      },
      FailsWith("the key is not"));
  EXPECT_THAT(
      [&] {
        CheckCredentials({theirs.authority, ours.certificate, ours.key});
      },
      FailsWith("does not vouch"));
  EXPECT_THAT([&] { CheckCredentials({ours.authority, "", ours.key}); }, FailsWith("not a PEM certificate"));
}

}  // namespace
}  // namespace ripplemap
