#pragma once

#include <string>
#include <vector>

#include "roles/etcd/client.h"

namespace ripplemap::controller {

// The part of etcd that controllers use. The methods are as in EtcdClient.
class KeyStore {
 public:
  virtual ~KeyStore() = default;
  virtual std::vector<EtcdEntry> List(const std::string& prefix) = 0;
  virtual std::vector<EtcdEntry> ListThroughLog(const std::string& prefix) = 0;
  virtual bool Commit(const Transaction& transaction) = 0;
  virtual LeaseId GrantLease(int64_t seconds) = 0;
  virtual bool RenewLease(LeaseId lease) = 0;
  virtual void RevokeLease(LeaseId lease) = 0;
};

class EtcdKeyStore final : public KeyStore {
 public:
  explicit EtcdKeyStore(EtcdClient& etcd) : etcd_(etcd) {}
  std::vector<EtcdEntry> List(const std::string& prefix) override { return etcd_.List(prefix); }
  std::vector<EtcdEntry> ListThroughLog(const std::string& prefix) override {
    return etcd_.ListThroughLog(prefix);
  }
  bool Commit(const Transaction& transaction) override { return etcd_.Commit(transaction).has_value(); }
  LeaseId GrantLease(int64_t seconds) override { return etcd_.GrantLease(seconds); }
  bool RenewLease(LeaseId lease) override { return etcd_.RenewLease(lease); }
  void RevokeLease(LeaseId lease) override { etcd_.RevokeLease(lease); }

 private:
  EtcdClient& etcd_;
};

}  // namespace ripplemap::controller
