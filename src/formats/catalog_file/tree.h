// Catalogs in YAML and JSON, which share one shape. Each reader throws Error.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "proto/catalog.pb.h"

namespace ripplemap::catalog_file {

using Tree = nlohmann::ordered_json;

// Both refuse a repeated key. YAML scalars stay text, so a host named "no" or "010" keeps its name.
Tree ParseYaml(const std::string& text);
Tree ParseJson(const std::string& text);
std::string EmitYaml(const Tree& tree);

// `folder` is where the files that it names are. With none, it may name no file.
pb::Catalog ReadTree(const Tree& tree, const std::filesystem::path& folder);
Tree WriteTree(const pb::Catalog& catalog);

}  // namespace ripplemap::catalog_file
