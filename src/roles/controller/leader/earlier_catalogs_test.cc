#include "roles/controller/leader/earlier_catalogs.h"

#include <gtest/gtest.h>

#include "roles/controller/registry/settings.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

TEST(EarlierCatalogs, ReachBackAsFarAsALateRecordMay) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  pb::StoredSettings settings;
  pb::Catalog catalog;
  for (const Micros applied : {kDay, 2 * kDay, 3 * kDay}) {
    catalog.set_version(catalog.version() + 1);
    catalog.mutable_applied()->set_seconds(applied / kSecond);
    archive.Write({SetCatalog(catalog, settings)});
  }
  const auto earlier = ReadEarlierCatalogs(archive, settings, Catalog(catalog), 4 * kDay - kMinute);
  ASSERT_EQ(earlier.size(), 1);
  EXPECT_EQ(earlier[0].version(), 2);
}

}  // namespace
}  // namespace ripplemap::controller
