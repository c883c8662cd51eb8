// Protocol buffer messages as YAML files, of which JSON files are a kind.
#pragma once

#include <google/protobuf/message.h>

#include <string>

namespace ripplemap {

// Merges `text` into `message`. Unknown or repeated fields and wrong types throw
// Error("<file>:<line>: <field>: <cause>"). A map field is a YAML mapping, an enum value is its name in
// either case, and an empty value leaves a field at its default (or a section present but empty).
void ParseYaml(const std::string& text, const std::string& file, google::protobuf::Message& message);

std::string ToYaml(const google::protobuf::Message& message);

}  // namespace ripplemap
