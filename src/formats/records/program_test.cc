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

TEST(Program, SpacesAroundACommandAreIgnoredAsInCatalogs) {
  EXPECT_TRUE(Names("node worker.js", "node worker.js "));
  EXPECT_TRUE(Names("node worker.js --all", "node worker.js "));
  EXPECT_FALSE(Names("node worker.js", "node worker.jsx"));
  EXPECT_FALSE(Names("/opt/", " "));
}

TEST(Program, OnlyAPathNamesItsFile) {
  EXPECT_TRUE(Names("/opt/my app/mailer", "mailer"));
  EXPECT_FALSE(Names("node /srv/app", "app"));
  EXPECT_FALSE(Names("/opt/", ""));
}

}  // namespace
}  // namespace ripplemap
