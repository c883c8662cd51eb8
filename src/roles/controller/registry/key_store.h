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
  virtual std::vector<EtcdEntry> ListThroughLog(const std::string& prefix, const Transaction& first) = 0;
  virtual bool Commit(const Transaction& transaction) = 0;
};

class EtcdKeyStore final : public KeyStore {
 public:
  explicit EtcdKeyStore(EtcdClient& etcd) : etcd_(etcd) {}
  std::vector<EtcdEntry> List(const std::string& prefix) override { return etcd_.List(prefix); }
  std::vector<EtcdEntry> ListThroughLog(const std::string& prefix, const Transaction& first) override {
    return etcd_.ListThroughLog(prefix, first);
  }
  bool Commit(const Transaction& transaction) override { return etcd_.Commit(transaction).has_value(); }

 private:
  EtcdClient& etcd_;
};

}  // namespace ripplemap::controller
