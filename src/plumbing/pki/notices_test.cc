#include "plumbing/pki/notices.h"

#include <gtest/gtest.h>

#include "plumbing/pki/authority.h"

namespace ripplemap {
namespace {

struct Party {
  Revocations known;
  Notices notices{known};
};

pb::Notice NoticeBy(const Credentials& signer, const std::vector<Holder>& revoked) {
  Party party;
  party.notices.SignWith(signer);
  RevocationList list;
  for (const Holder& holder : revoked) *list.Add() = RevocationOf(holder);
  party.known.Add(list);
  return party.notices.List().Get(0);
}

class Signed : public testing::Test {
 protected:
  bool Take(const pb::Notice& notice) { return node_.notices.Take(notice, authority_.certificate()); }

  const Authority authority_;
  const Credentials first_ = authority_.Issue({Role::kController, "first"});
  const Credentials second_ = authority_.Issue({Role::kController, "second"});
  const Holder web_{{Role::kAgent, "web"}, 5};
  const Holder db_{{Role::kAgent, "db"}, 5};
  Party node_;
};

TEST_F(Signed, OnlyAControllerOfTheAuthorityCanRevoke) {
  EXPECT_FALSE(Take(NoticeBy(authority_.Issue({Role::kCollector, "c"}), {web_})));
  EXPECT_FALSE(Take(NoticeBy(Authority().Issue({Role::kController, "first"}), {web_})));
  pb::Notice altered = NoticeBy(first_, {db_});
  altered.set_text(NoticeBy(first_, {web_}).text());
  EXPECT_FALSE(Take(altered));
  EXPECT_FALSE(Take({}));
  EXPECT_FALSE(node_.known.Covers(web_));
  EXPECT_TRUE(Take(NoticeBy(first_, {web_})));
  EXPECT_TRUE(node_.known.Covers(web_));
}

TEST_F(Signed, ANodeKeepsEachNoticeUntilOneIncludesIt) {
  Take(NoticeBy(first_, {web_}));
  Take(NoticeBy(second_, {db_}));
  EXPECT_EQ(node_.notices.List().size(), 2);
  const std::string digest = node_.notices.Digest();
  Take(NoticeBy(second_, {web_, db_}));
  Take(NoticeBy(first_, {web_}));
  EXPECT_EQ(node_.notices.List().size(), 1);
  EXPECT_EQ(node_.notices.Digest(), digest);
}

TEST_F(Signed, ARevokedControllerRevokesNoMoreButWhatItDidStays) {
  Take(NoticeBy(first_, {web_}));
  Take(NoticeBy(second_, {HolderOf(first_.certificate).value_or(Holder())}));
  EXPECT_FALSE(Take(NoticeBy(first_, {db_})));
  EXPECT_TRUE(node_.known.Covers(web_));
}

}  // namespace
}  // namespace ripplemap
