#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// front runs on kEdge as well as on kApp, where it only takes jobs from a queue.
class Consumers : public EstateTest {
 protected:
  Consumers() {
    pb::Catalog catalog = TestCatalog();
    catalog.mutable_services(kFront)->add_hosts("edge");
    catalog_ = std::make_shared<const Catalog>(catalog);
    mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
    flows_[kEdge] = {};
  }

  void Serve() { flows_[kEdge].emplace_back(CallsBy({}, kFront)).set_inbound(true); }
  void ProveAsConsumer() {
    Pass(3 * kMinute);
    evidence_.emplace_back(MarksFor(ClaimOf(kFront, ClaimKind::kDepends, kStore), 10)).set_of_consumer(true);
    Pass(3 * kMinute);
  }
};

TEST_F(Consumers, AStandbyInstanceIsNone) {
  Serve();
  ProveAsConsumer();
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Consumers, NorIsAServiceWithAnInstanceThatNobodyWatches) {
  flows_.erase(kEdge);
  ProveAsConsumer();
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Consumers, NorIsOneThatIsCalledOverAUnixSocket) {
  flows_[kApp].emplace_back(CallsBy({kSide}, kFront)).set_path("/run/front.sock");
  ProveAsConsumer();
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Consumers, TheFirstRequestPutsAConsumersEdgesInDoubt) {
  ProveAsConsumer();
  EXPECT_THAT(Edges(), ElementsAre("front depends store"));
  Serve();
  Pass(3 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front depends store, stale"));
}

}  // namespace
}  // namespace ripplemap
