#include "roles/controller/server/map_cache.h"

#include <gtest/gtest.h>

#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/map_writer.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

TEST(MapCache, CountsARenamedServicesOutsideClientOnce) {
  pb::Map retired;
  retired.add_unexplained()->set_client_address("192.0.2.9");
  retired.mutable_unexplained(0)->set_to("pg");
  pb::Map heir = retired;
  (*heir.mutable_requests_per_s())["pg"] = 1;
  MapWriter writer;
  writer.Set(1, heir);
  EXPECT_FALSE(writer.Summary().has_unmerged());
  writer.Set(0, retired);

  std::vector<pb::Blob> blobs;
  writer.Commit(blobs);
  pb::Head head;
  *head.mutable_summary() = writer.Summary();
  *head.mutable_map()->add_parts() = writer.part();
  head.mutable_map()->set_catalog(blobs.emplace_back(MakeBlob(kMapBlob, "")).id());
  const FakeMachines machines;
  Archive archive(machines.members, nullptr);
  archive.Write(std::move(blobs));
  EXPECT_EQ(head.summary().unexplained(), 2);
  EXPECT_EQ(MapCache(archive).Summary(head).unexplained(), 1);
}

}  // namespace
}  // namespace ripplemap::controller
