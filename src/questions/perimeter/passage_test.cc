#include "questions/perimeter/passage.h"

#include "plumbing/base/testing.h"

namespace ripplemap::perimeter {
namespace {

TEST(AmbiguousPrefix, IsRefusedInAReviewedList) {
  const query::Graph graph(std::make_shared<const pb::Map>());
  const auto read = [&](const std::string& client) {
    return ReadReviewedList(graph, {client + " -> 192.0.2.1 port 80"});
  };
  for (const char* clear : {"address 10.0.0.7", "address 10.0.0.7/32", "address 10.0.0.0/24"})
    EXPECT_EQ(read(clear).allowed.size(), 1);
  for (const char* unclear : {"address 10.0.0.7/24", "deny address fd00::7/64"})
    EXPECT_THAT([&] { read(unclear); }, FailsWith("is ambiguous"));
}

}  // namespace
}  // namespace ripplemap::perimeter
