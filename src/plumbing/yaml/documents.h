#pragma once

#include <yaml-cpp/yaml.h>

#include <string>
#include <vector>

namespace ripplemap {

// YAML::LoadAll, but it returns on any text. Throws YAML::Exception.
std::vector<YAML::Node> LoadYamlDocuments(const std::string& text);

}  // namespace ripplemap
