#include "roles/chart/api.h"

#include <httplib.h>

#include "clients/kubernetes/follower.h"
#include "plumbing/base/clock.h"

namespace ripplemap::chart {
namespace {

constexpr Micros kPause = 250 * kMillisecond;
constexpr std::chrono::seconds kHealthPatience{1};

class PodApi final : public Api {
 public:
  std::string Call(const kubernetes::ApiRequest& request) override { return client_.Call(request); }
  void List(const std::string& path, const std::string& label_selector,
            const std::function<void(const Json&)>& take) override {
    kubernetes::ListAll(client_, path, take, label_selector);
  }
  std::string Health(const std::string& address, int port) override {
    httplib::Client client(address, port);
    client.set_connection_timeout(kHealthPatience);
    client.set_read_timeout(kHealthPatience);
    const httplib::Result answer = client.Get("/healthz");
    return answer ? answer->body : "";
  }
  Micros Steady() const override { return SystemClock().Steady(); }
  void Pause() override { SleepFor(kPause); }

 private:
  kubernetes::ApiClient client_{kubernetes::AccessFromPod()};
};

}  // namespace

std::unique_ptr<Api> ApiOfPod() { return std::make_unique<PodApi>(); }

}  // namespace ripplemap::chart
