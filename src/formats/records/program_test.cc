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

TEST(Program, ALongFileNameMustMatchInFull) {
  EXPECT_TRUE(Names("kestrel-worker-mail", "kestrel-worker-mail"));
  EXPECT_TRUE(Names("/usr/local/bin/kestrel-worker-mail", "kestrel-worker-mail"));
  EXPECT_FALSE(Names("kestrel-worker-mail", "kestrel-worker-billing"));
  EXPECT_FALSE(Names("kestrel-worker-mail", "kestrel-worker-")) << "the rest is not known";
  EXPECT_TRUE(Names("notification-se", "notification-sender")) << "as ps shows it";
}

TEST(Program, AContainerIsNamedByAPatternOrByItsWorkload) {
  const auto names = [](const std::string& listed, const std::string& running) {
    pb::Catalog::Program program;
    program.set_container(listed);
    return IsProgram(program, {.container = running});
  };
  EXPECT_TRUE(names("worker-*", "worker-3"));
  EXPECT_FALSE(names("*", ""));
  EXPECT_TRUE(names("orders", "orders-7d9f8c6b5d-x2k4z"));
  EXPECT_FALSE(names("orders", "orders-db-7d9f8c6b5d-x2k4z"));
}

TEST(Program, APathWithArgumentsDoesNotNameItsLastArgument) {
  EXPECT_FALSE(Names("/usr/local/bin/backup --dir /var/lib/billing", "billing"));
  EXPECT_FALSE(Names("/usr/local/bin/backup --dir=lib/billing", "billing"));
  EXPECT_FALSE(Names("/usr/local/bin/backup all /var/lib/billing", "billing"));
  EXPECT_FALSE(Names("/usr/local/bin/backup s3://dumps/billing", "billing"));
  EXPECT_FALSE(Names("./backup ../billing", "billing"));
  EXPECT_FALSE(Names("/opt/backup data/billing", "billing"));
}

TEST(Program, OnlyAPathNamesItsFile) {
  EXPECT_TRUE(Names("/opt/app/mailer", "mailer"));
  EXPECT_FALSE(Names("node /srv/app", "app"));
  EXPECT_FALSE(Names("/opt/", ""));
}

TEST(Program, OnlyAPodLosesTheEndOfItsName) {
  EXPECT_EQ(LastingNameOf({.container = "blog-httpd"}).container(), "blog-httpd");
  EXPECT_EQ(LastingNameOf({.container = "blog-httpd", .pod = "1"}).container(), "blog");
}

TEST(Program, AUnitOfOneRunIsNoLastingName) {
  for (const char* unit :
       {"run-r0123456789abcdef0123456789abcdef", "run-u17", "run-p310-i610",
        "sshd@3-10.0.0.1:22-10.0.0.2:40112", "sshd@3-4097-::1:22-::1:40112", "saned@0-812-0"})
    EXPECT_EQ(LastingNameOf({.unit = unit + std::string(".service"), .command = "job"}).command(), "job")
        << unit;
  for (const char* unit : {"run-reports.service", "postgresql@15-main.service", "app@8080.service"})
    EXPECT_EQ(LastingNameOf({.unit = unit}).unit(), unit);
}

TEST(Program, ANeighbourOnTheSamePortIsNotTheInstance) {
  pb::WorkloadInstance lease;
  lease.add_host_ports()->set_port(80);
  lease.mutable_host_ports(0)->set_address("10.0.0.1");
  EXPECT_TRUE(IsInstance(lease, {.listeners = {{Address::FromV4(0x0a000001), 80}}}));
  EXPECT_FALSE(IsInstance(lease, {.listeners = {{Address::FromV4(0x0a000005), 80}}}));
}

}  // namespace
}  // namespace ripplemap
