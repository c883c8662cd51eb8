// What the command and the API ask about a perimeter.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "questions/perimeter/network_policy.h"
#include "questions/perimeter/nftables.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::perimeter {

struct Question {
  Request request;
  std::string name = kDefaultRuleName;
  std::string pod_label = kDefaultPodLabel;
  std::vector<std::string> hosts;      // that nftables rules are for; with none, all those inside
  bool trial = false;                  // they only note whom they would refuse
  std::optional<std::string> against;  // the rules in force
  std::optional<std::string> noted;    // listings of a trial
};

struct Written {
  std::string text;
  std::vector<std::string> warnings;
};

// The perimeter's answer, with a comparison and a trial's notes if the question has what they need.
pb::Perimeter Answer(const Perimeter& perimeter, const Question& question, size_t limit = query::kNoLimit);

// Adds what the rules would have done to the traffic that `read` gives: policies for a watched cluster's
// pods, and nftables for the rest.
void AddDryRun(const Perimeter& perimeter, const Question& question,
               const std::function<traffic::Traffic()>& read, pb::Perimeter& answer);

// `format` is "nftables", "kubernetes" or "review". Throws Undecided, or Error if the question doesn't suit
// the format.
Written Write(const query::Graph& graph, const Question& question, const std::string& format);

// Writes FOLDER/HOST/NAME.nft for each host inside, each that the question names, and each that has such a
// file already, as one that has left the perimeter does. The file of a host that may come back inside stays
// as it is. The text lists the files. Throws as Write does, before it writes any.
Written WriteForEachHost(const query::Graph& graph, const Question& question,
                         const std::filesystem::path& folder);

}  // namespace ripplemap::perimeter
