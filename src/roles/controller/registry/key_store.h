#pragma once

#include <string>
#include <vector>

#include "plumbing/base/error.h"
#include "roles/etcd/checksums.h"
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
  std::vector<EtcdEntry> List(const std::string& prefix) override { return Checked(etcd_.List(prefix)); }
  std::vector<EtcdEntry> ListThroughLog(const std::string& prefix, const Transaction& first) override {
    return Checked(etcd_.ListThroughLog(prefix, first));
  }
  bool Commit(const Transaction& transaction) override {
    return etcd_.Commit(WithChecksums(transaction)).has_value();
  }

 private:
  std::vector<EtcdEntry> Checked(std::vector<EtcdEntry> entries) {
    if (TakeChecksums(entries)) return entries;
    etcd_.LeaveMember();
    throw Error("etcd: a member's database is damaged");
  }

  EtcdClient& etcd_;
};

}  // namespace ripplemap::controller
