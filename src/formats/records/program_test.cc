#include "formats/records/program.h"

#include <gtest/gtest-spi.h>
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
  EXPECT_TRUE(Names("worker/1", "worker/1"));
}

TEST(Program, SpacesAroundACommandAreIgnoredAsInCatalogs) {
  EXPECT_TRUE(Names("node worker.js", "node worker.js "));
  EXPECT_FALSE(Names("node worker.js", "node worker.jsx"));
  EXPECT_FALSE(Names("/opt/", " "));
}

TEST(Program, ALongCommandDoesNotNameOthersThatStartAlike) {
  EXPECT_FALSE(Names("node /srv/apps/mailer.js", "node /srv/apps/"));
  EXPECT_FALSE(Names("node /srv/worker-mail.js", "node /srv/worke"));
  EXPECT_FALSE(Names("node worker.js --mail", "node worker.js "));
  EXPECT_FALSE(Names("/usr/local/bin/mailer", "/usr/local/bin/"));
}

TEST(Program, ALongFileNameIsCutAsTheKernelCutsIt) {
  EXPECT_TRUE(Names("notification-sender", "notification-se"));
  EXPECT_TRUE(Names("/usr/local/bin/notification-sender", "notification-se"));
}

// The running program is kestrel-worker-billing.
TEST(KnownIssue, ProgramsWhoseNamesDifferOnlyAfter15BytesAreTakenForOne) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(Names("kestrel-worker-mail", "kestrel-worker-")), "");
}

TEST(Program, APathWithArgumentsDoesNotNameItsLastArgument) {
  EXPECT_FALSE(Names("/usr/local/bin/backup --dir /var/lib/billing", "billing"));
  EXPECT_FALSE(Names("/usr/local/bin/backup --dir=lib/billing", "billing"));
  EXPECT_FALSE(Names("/usr/local/bin/backup all /var/lib/billing", "billing"));
  EXPECT_FALSE(Names("/usr/local/bin/backup s3://dumps/billing", "billing"));
  EXPECT_FALSE(Names("./backup ../billing", "billing"));
}

TEST(KnownIssue, ARelativePathAsAnArgumentPassesForPartOfTheProgramsPath) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(Names("/opt/backup data/billing", "billing")), "");
}

TEST(Program, OnlyAPathNamesItsFile) {
  EXPECT_TRUE(Names("/opt/my app/mailer", "mailer"));
  EXPECT_FALSE(Names("node /srv/app", "app"));
  EXPECT_FALSE(Names("/opt/", ""));
}

}  // namespace
}  // namespace ripplemap
