#pragma once

#include <set>

#include "roles/chart/hooks.h"
#include "roles/chart/testing/fake_api.h"

namespace ripplemap::chart {

// What an operator gives Helm.
struct Choices {
  size_t count = 3;
  size_t controllers = 3;
  std::string folder = "/var/lib/servers";
  std::string storage_class;  // all but "kept" delete a volume with its claim
  bool accept_deleting_class = true;
  int storage_gib = 100;
  std::string name_space = "ripplemap";
  std::string site = "kubernetes";
  std::string cluster_name;
  bool delete_data = false;
  bool unschedulable = false;  // these two are mistakes, which show in the servers' new pods
  bool crashing = false;       // their collectors
  uint32_t spool_mib = 0;
  int folder_mib = 100;
  int image = 0;
};
Values ValuesFor(const Choices& choices);

// Helm, Kubernetes's controllers, the nodes node1 to node6 with their disks, and servers that keep two copies
// of each record. Helm's commands throw what the hooks do.
class FakeCluster final : public FakeApi {
 public:
  FakeCluster();

  std::string Health(const std::string& address, int port) override;

  // As `helm upgrade --install`.
  void Deploy(const Choices& choices = {});
  void Uninstall();
  void DeleteNamespace();
  // As a failed uninstall of 0.4.0 does.
  void LeaveOldSweeper(const std::string& name_space);

  void StopNode(const std::string& node);
  void StartNode(const std::string& node);
  void DeleteNode(const std::string& node);
  void Fill(size_t server, int mib) { used_mib_[server] = mib; }

  // Each pair of running servers acknowledges one.
  void TakeRecords();
  // How many acknowledged records no disk has, and how many no running server has.
  size_t Destroyed() const;
  size_t Unserved();
  void ForgetRecords() { records_.clear(); }
  // Whether all the installed servers are healthy.
  bool Serves();
  // The servers that were stopped while another was away.
  const std::vector<size_t>& stopped_too_soon() const { return stopped_too_soon_; }
  // Such as "unpack node1:/a/b".
  std::vector<std::string> TakeErrands() { return std::exchange(errands_, {}); }

 private:
  using Records = std::set<int>;

  void Reconcile() override;
  void OnDelete(const std::string& path) override;
  void Scale(size_t count);
  void ReconcileVolumes();
  void ReconcileServer(size_t server);
  void ReconcilePod(const std::string& path);
  void ReconcileHealth();
  bool IsFull(size_t server);
  std::string PodPath(size_t server) const;
  // The disks of those that run.
  std::map<size_t, Records*> Running();

  Choices release_;  // Helm keeps those of a failed command too
  Choices applied_ = {.count = 0};
  std::map<std::string, Micros> down_since_;
  std::map<std::string, Records> disks_;  // by NODE:FOLDER, or by a storage class's volume
  std::map<size_t, int> used_mib_;        // by server
  Records records_;
  int numbers_ = 0;
  std::set<std::string> members_;  // the running pods' UIDs
  Micros copied_at_ = 0;
  std::vector<size_t> stopped_too_soon_;
  std::vector<std::string> errands_;
};

}  // namespace ripplemap::chart
