#include "plumbing/yaml/documents.h"

#include <sstream>
#include <utility>

namespace ripplemap {

// At a stray comma, yaml-cpp reports empty documents for ever, and LoadAll would fill the memory with them.
void YamlReader::OnDocumentStart(const YAML::Mark& mark) {
  if (std::exchange(position_, mark.pos) == mark.pos)
    throw YAML::ParserException(mark, "unexpected character");
}

void YamlReader::OnScalar(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                          const std::string& text) {
  last_scalar_ = mark;
  OnText(mark, tag, anchor, text);
}

void YamlReader::Parse(const std::string& text) {
  std::istringstream in(text);
  YAML::Parser parser(in);
  while (parser.HandleNextDocument(*this)) {
  }
}

void YamlReader::Read(const std::string& text) {
  // yaml-cpp lets a quote stay open if only white space follows the last line.
  try {
    Parse(text.substr(0, text.find_last_not_of(" \t\r\n") + 1));
  } catch (const YAML::ParserException& error) {
    if (error.msg != YAML::ErrorMsg::EOF_IN_SCALAR) throw;
    YamlReader again;
    again.Parse(text + "\n");
    throw YAML::ParserException(again.last_scalar_, "this quote is never closed");
  }
}

std::vector<YAML::Node> LoadYamlDocuments(const std::string& text) {
  YamlReader().Read(text);
  return YAML::LoadAll(text);
}

}  // namespace ripplemap
