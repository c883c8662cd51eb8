#include "formats/records/program.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

bool Names(const std::string& listed, const std::string& running) {
  pb::Catalog::Program program;
  program.set_command(listed);
  return IsProgram(program, {.command = running});
}

TEST(Program, ACommandWithASlashIsMatchedAsPsShowsIt) {
  EXPECT_TRUE(Names("node /srv/maile", "node /srv/maile"));
  EXPECT_TRUE(Names("node /srv/mailer.js", "node /srv/maile"));
  EXPECT_TRUE(Names("worker/1", "worker/1"));
}

TEST(Program, OnlyAPathNamesItsFile) {
  EXPECT_TRUE(Names("/opt/my app/mailer", "mailer"));
  EXPECT_FALSE(Names("node /srv/app", "app"));
  EXPECT_FALSE(Names("/opt/", ""));
}

}  // namespace
}  // namespace ripplemap
