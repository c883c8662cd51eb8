// How a host gets its agent's folder from the controllers. See docs/joining.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "proto/membership.pb.h"

namespace ripplemap {

// One word, which needs no quotes in a shell.
std::string FormatJoinToken(const pb::JoinToken& token);
// Throws Error if it is cut or mistyped. White space in it is ignored, as a mail may have wrapped it.
pb::JoinToken ParseJoinToken(std::string text);

struct JoinOptions {
  std::filesystem::path folder;
  Micros patience = kMinute;  // for a controller that can answer
  bool again = false;         // even if the folder has joined
  // Either these two,
  std::string token;
  std::string name;
  // or these three.
  std::vector<std::string> controllers;
  std::filesystem::path authority_file;
  std::filesystem::path service_account_token_file;
};

// Makes a key in the folder, has it certified, and writes the agent's config there. Returns false if the
// folder had joined this cluster before. Throws Error; running it again then goes on with the same key.
bool JoinCluster(const JoinOptions& options);

}  // namespace ripplemap
