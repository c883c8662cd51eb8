#pragma once

#include <map>
#include <optional>

#include "clients/kubernetes/testing/samples.h"
#include "roles/chart/api.h"

namespace ripplemap::chart {

using kubernetes::Object;

// What ends a hook whose pod is killed.
struct Killed : std::exception {};

// An API server's store of objects, on simulated time. Manifests must be JSON.
class FakeApi : public Api {
 public:
  std::string Call(const kubernetes::ApiRequest& request) override;
  void List(const std::string& path, const std::string& label_selector,
            const std::function<void(const Json&)>& take) override;
  Micros Steady() const override { return now_; }
  void Pause() override;
  void Pass(Micros time);

  // These faults come once, after so many more requests.
  void KillHookAfter(int requests) { fault_ = {requests, true}; }
  void RestartAfter(int requests) { fault_ = {requests, false}; }
  void EndFaults();

  // Null if there is none.
  Object* Find(const std::string& path);
  void Put(const std::string& path, Object object);
  // Pods, claims and volumes are only marked.
  void Remove(const std::string& path);
  std::vector<std::string> PathsWith(std::string_view part) const;

 protected:
  // What Kubernetes's controllers and nodes do in one pause.
  virtual void Reconcile() = 0;
  virtual void OnDelete(const std::string& path) = 0;
  void Erase(const std::string& path) { objects_.erase(path); }

 private:
  struct Fault {
    int requests;
    bool kills;
  };
  void Admit();

  std::map<std::string, Object> objects_;  // by path
  Micros now_ = 0;
  Micros away_until_ = 0;
  std::optional<Fault> fault_;
  int uids_ = 0;
};

}  // namespace ripplemap::chart
