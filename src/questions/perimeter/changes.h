// Collects the differences between two sets of rules.
#pragma once

#include <map>
#include <set>
#include <string>

#include "engine/catalog/catalog.h"
#include "proto/answers.pb.h"
#include "questions/perimeter/address_set.h"

namespace ripplemap::perimeter {

inline constexpr char kEveryoneElse[] = "everyone else";

class Changes {
 public:
  // Whose rules change, and how.
  struct Subject {
    bool dropped = false;
    bool egress = false;
    std::string service;

    friend auto operator<=>(const Subject&, const Subject&) = default;
  };

  // The catalog must outlive it.
  explicit Changes(const Catalog& catalog) : catalog_(catalog) {}

  // A repeat is ignored.
  void Add(const Subject& subject, const std::string& peer);
  // One for each range, with its host's name and then `suffix`.
  void Add(const Subject& subject, const AddressSet& peers, const std::string& suffix = "");

  // What was added comes first.
  pb::Perimeter::Comparison Finish() const;

 private:
  const Catalog& catalog_;
  std::map<Subject, std::set<std::string>> peers_;
};

}  // namespace ripplemap::perimeter
