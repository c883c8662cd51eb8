#include "roles/controller/server/question_service.h"

#include "plumbing/base/file.h"
#include "roles/controller/server/test_controllers.h"

namespace ripplemap::controller {
namespace {

TEST_F(Controllers, AnswerOnlyQuestionsAndNeverFromAnOlderVersion) {
  const api::Questions questions(running_[0]->controller, true, "");
  QuestionService service(questions);
  const RpcServer server("127.0.0.1:0", authority_.Issue({Role::kController, "c0"}), {&service});
  pb::Config config;
  config.add_controllers()->set_name("c0");
  config.mutable_controllers(0)->set_address(server.address());
  const TemporaryFolder folder;
  const auto client = [&](Role role) {
    return ConnectToControllers(config, authority_.Issue({role, "x"}),
                                {.highest_version_file = folder.path() / "highest"});
  };
  EXPECT_THAT(client(Role::kReader)->Ask("blast-radius", {{"name", "h0"}}),
              testing::HasSubstr("Wholly down: s0."));
  EXPECT_GT(std::stoi(ReadFile(folder.path() / "highest")), 0);
  EXPECT_THROW(client(Role::kReader)->Ask("blast-radius", {{"name", "nobody"}}), NotFound);
  EXPECT_THAT([&] { client(Role::kReader)->Ask("pause", {}); }, FailsWith("no question"));
  EXPECT_THROW(client(Role::kAgent)->Ask("coverage", {}), Error);
  WriteFile(folder.path() / "highest", "1000000\n");
  EXPECT_THAT([&] { client(Role::kReader)->Ask("coverage", {}); }, FailsWith("seen, 1000000"));
  EXPECT_THROW(client(Role::kReader)->Ask("blast-radius", {{"name", "nobody"}}), Unavailable);
}

}  // namespace
}  // namespace ripplemap::controller
