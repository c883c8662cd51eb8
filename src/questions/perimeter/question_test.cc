#include "questions/perimeter/question.h"

#include <absl/strings/str_replace.h>

#include "plumbing/base/file.h"
#include "questions/perimeter/rule_names.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

TEST_F(PerimeterTest, AFolderHasEachHostsFilesAndEmptiesThoseOfAHostThatHasLeft) {
  const TemporaryFolder folder;
  const auto write = [&](const Question& question) { WriteForEachHost(graph_, question, folder.path()); };
  write({.request = {.services = {"ledger", "web"}}, .name = "a", .trial = true});
  write({.request = {.services = {"ledger"}}, .name = "b"});
  write({.request = {.services = {"ledger"}}, .name = "a"});
  Names files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder.path())) {
    if (entry.is_regular_file()) files.push_back(entry.path().lexically_relative(folder.path()));
  }
  EXPECT_THAT(files, testing::UnorderedElementsAre("db1/a.nft", "db1/b.nft", "edge1/a.nft"));
  EXPECT_THAT(ReadFile(folder.path() / "edge1/a.nft"), Not(HasSubstr("chain service_")));
}

TEST_F(PerimeterTest, ARetiredHostsFileLiftsItsRulesUnlessItWasRenamed) {
  const TemporaryFolder folder;
  const Question question = {.request = {.services = {"s"}}, .name = "a"};
  Merge(R"(catalog { hosts { name: "gone" addresses: "10.0.9.8" } hosts { name: "old" addresses: "10.0.9.9" }
                     services { name: "s" hosts: ["gone", "old"] port: 1 } })");
  WriteForEachHost(graph_, question, folder.path());
  Merge(R"(catalog { hosts { name: "gone" addresses: "10.0.9.8" retired: true }
                     hosts { name: "old" addresses: "10.0.9.9" retired: true }
                     hosts { name: "new" addresses: "10.0.9.9" } services { name: "s" hosts: "new" port: 1 } })");
  WriteForEachHost(graph_, question, folder.path());
  EXPECT_THAT(ReadFile(folder.path() / "gone/a.nft"),
              testing::AllOf(HasSubstr("delete table inet ripplemap_a\n"), Not(HasSubstr("chain"))));
  EXPECT_EQ(ReadFile(folder.path() / "old/a.nft"), ReadFile(folder.path() / "new/a.nft"));
}

TEST_F(PerimeterTest, AHostsNameLeadsToNoOtherFolder) {
  Merge(
      R"(catalog { hosts { name: "../x" addresses: "10.0.9.9" } services { name: "s" hosts: "../x" port: 1 } })");
  const TemporaryFolder folder;
  WriteForEachHost(graph_, {.request = {.services = {"s"}}}, folder.path() / "out");
  EXPECT_TRUE(exists(folder.path() / "out/%2E.%2Fx/perimeter.nft"));
}

TEST(RuleNames, ASuggestionSuitsRulesAndTellsChoicesApart) {
  const std::vector<Request> choices = {{.services = {"a", "b"}}, {.services = {"a", "c"}},
                                        {.around = {"a", "b"}},   {.labels = {"Team=Pay & Co"}},
                                        {.services = {"日本"}},   {.services = {std::string(99, 'x')}}};
  std::set<std::string> names;
  for (const Request& choice : choices) CheckRuleName(*names.insert(SuggestRuleName(choice)).first);
  EXPECT_EQ(names.size(), choices.size());
  EXPECT_EQ(SuggestRuleName({.services = {"b", "a"}, .strict = true}), SuggestRuleName(choices[0]));
}

class TrialTest : public PerimeterTest {
 protected:
  pb::Perimeter Read(const std::string& listing) const {
    const Perimeter perimeter(graph_, {.services = {"ledger", "web"}});
    return Answer(perimeter, {.noted = listing});
  }

  const std::string listing_ = R"(table inet ripplemap_perimeter_trial {
      comment "for the host at 10.0.1.1"
      set noted_ip { elements = { 10.0.0.1 . 10.0.1.1 . tcp . 5432 counter packets 2 bytes 120,
                                  203.0.113.5 . 10.0.1.77 . 17 . 5432 counter packets 9 bytes 900 } }
      chain unnoted { counter packets 0 bytes 0 accept } })";
};

TEST_F(TrialTest, NamesEachNoteAndTheHostsThatGaveNone) {
  const pb::Perimeter answer = Read(listing_);
  Names lines;
  for (const auto& noted : answer.trial().noted()) lines.push_back(noted.host() + ": " + noted.line());
  EXPECT_THAT(lines, testing::ElementsAre("db1: address 203.0.113.5 -> ledger", "db1: host edge1 -> ledger"));
  EXPECT_THAT(answer.warnings(),
              testing::ElementsAre("NOT TRIED: there is no listing of the trial on edge1."));
  EXPECT_THAT(Write(graph_, {.request = {.services = {"ledger"}}, .noted = listing_}, "review").text,
              HasSubstr("\n# host edge1 -> ledger\n"));
}

TEST_F(TrialTest, SaysWhatItLacks) {
  const auto with = [&](const char* from, const char* to) {
    return Read(absl::StrReplaceAll(listing_, {{from, to}}));
  };
  EXPECT_THAT(with("for the host at", "").warnings(), Contains(HasSubstr("2 hosts but only 1 listing")));
  EXPECT_THAT(with("packets 0", "packets 7").warnings(), Contains(HasSubstr("INCOMPLETE")));
  EXPECT_THAT([&] { with("_trial", ""); },
              ThrowsMessage<Error>(HasSubstr("no table ripplemap_perimeter_trial")));
  EXPECT_THAT([&] { with("at 10.0.1.1", "at 10.9.9.9"); }, ThrowsMessage<Error>(HasSubstr("catalog lacks")));
  // A file that was never loaded has noted nothing, which must not pass for a clean trial.
  EXPECT_THAT(
      [&] { Read(Write(graph_, {.request = {.services = {"ledger"}}, .trial = true}, "nftables").text); },
      ThrowsMessage<Error>(HasSubstr("list the loaded rules")));
}

}  // namespace
}  // namespace ripplemap::perimeter
