#include "roles/agent/owners/names.h"

#include <gtest/gtest.h>

#include <vector>

namespace ripplemap {
namespace {

const std::string kId = "0123456789ab" + std::string(52, 'c');

std::string Named(const std::vector<std::string>& cgroups, std::string_view hostname = "",
                  bool own_network = false) {
  const Place place = PlaceOf(cgroups, hostname, own_network);
  return place.unit + "|" + place.container;
}

TEST(PlaceOf, TakesTheNearestUnitButNoLogin) {
  EXPECT_EQ(Named({"workers", "mail.service", "system.slice"}), "mail.service|");
  EXPECT_EQ(Named({"session-3.scope", "user-1000.slice"}), "|");
  EXPECT_EQ(Named({"app.slice", "user@1000.service"}), "|");
}

TEST(PlaceOf, NamesAContainerByItsHostNameOrElseItsId) {
  EXPECT_EQ(Named({"docker-" + kId + ".scope", "system.slice"}), "|0123456789ab");
  EXPECT_EQ(Named({kId, "docker"}), "|0123456789ab");
  EXPECT_EQ(Named({"cri-containerd-" + kId + ".scope"}, "cart-5d9f"), "|cart-5d9f");
  EXPECT_EQ(Named({"lxc.payload.db"}, "db", true), "|db");
}

TEST(PlaceOf, AHostThatWasRenamedIsNoContainer) {
  EXPECT_EQ(Named({"mail.service"}, "new-name"), "mail.service|");
}

TEST(ReadName, LeavesNoBrokenCharacter) { EXPECT_EQ(ReadName(std::string_view("caf\xc3\0rest", 9)), "caf?"); }

TEST(PlaceOf, FindsTheUnitsAroundAContainer) {
  EXPECT_EQ(Named({"libpod-payload-" + kId, "vault.service", "system.slice"}, "safe"), "vault.service|safe");
  const std::vector<std::string> nested = {"web.service", "libpod-payload-" + kId, "vault.service"};
  EXPECT_EQ(PlaceOf(nested, "safe", true).outer_units, std::vector<std::string>{"vault.service"});
}

TEST(ReadName, KeepsLettersOutsideAscii) { EXPECT_EQ(ReadName(std::string_view("büro-sync")), "büro-sync"); }

}  // namespace
}  // namespace ripplemap
