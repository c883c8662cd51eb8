#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

class MovedNode : public Clients {
 protected:
  void RestartWithANodeAt(const std::string& address) {
    const std::string saved = mapper_->Save();
    const MapperOptions options = {.node_sockets = {{Address::Parse(address).value_or(Address()), 7420}}};
    mapper_ = std::make_unique<Mapper>(catalog_, options);
    mapper_->Restore(saved);
  }
};

TEST_F(MovedNode, LeavesNoCallsUnexplainedAndHidesNoneToTheServerThatTakesItsPlace) {
  pb::HostSummary::Flow call = CallsBy({}, kNoService), visit = VisitTo(kNoService);
  call.set_address(BytesOf("10.0.0.2"));
  visit.set_address(call.address());
  for (pb::HostSummary::Flow* flow : {&call, &visit}) flow->set_port(7420);
  RestartWithANodeAt("10.0.0.2");
  flows_ = {{kApp, {call}}, {kData, {visit}}};
  Pass(kHour);
  RestartWithANodeAt("10.0.0.9");
  Pass(kMinute);
  flows_ = {{kApp, {}}, {kData, {}}};
  Pass(10 * kMinute);
  RestartWithANodeAt("10.0.0.9");
  Pass(kMinute);
  EXPECT_THAT(Seen(), testing::IsEmpty());
  flows_ = {{kApp, {call}}, {kData, {visit}}};
  Pass(kMinute);
  EXPECT_THAT(Seen(), testing::UnorderedElementsAre("app > 10.0.0.2", "11.0.0.1 > 10.0.0.2"));
}

}  // namespace
}  // namespace ripplemap
