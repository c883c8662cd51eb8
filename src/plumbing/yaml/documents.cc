#include "plumbing/yaml/documents.h"

#include <yaml-cpp/eventhandler.h>

#include <sstream>
#include <utility>

namespace ripplemap {
namespace {

// At a stray comma, yaml-cpp reports empty documents for ever, and LoadAll would fill the memory with them.
class ProgressCheck : public YAML::EventHandler {
 public:
  // Returns where the last scalar begins.
  static YAML::Mark Run(const std::string& text) {
    std::istringstream in(text);
    YAML::Parser parser(in);
    ProgressCheck check;
    while (parser.HandleNextDocument(check)) {
    }
    return check.last_scalar_;
  }

 private:
  void OnDocumentStart(const YAML::Mark& mark) override {
    if (std::exchange(position_, mark.pos) == mark.pos)
      throw YAML::ParserException(mark, "unexpected character");
  }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark&, YAML::anchor_t) override {}
  void OnAlias(const YAML::Mark&, YAML::anchor_t) override {}
  void OnScalar(const YAML::Mark& mark, const std::string&, YAML::anchor_t, const std::string&) override {
    last_scalar_ = mark;
  }
  void OnSequenceStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value) override {}
  void OnSequenceEnd() override {}
  void OnMapStart(const YAML::Mark&, const std::string&, YAML::anchor_t, YAML::EmitterStyle::value) override {
  }
  void OnMapEnd() override {}

  int position_ = -1;
  YAML::Mark last_scalar_;
};

}  // namespace

std::vector<YAML::Node> LoadYamlDocuments(const std::string& text) {
  // yaml-cpp lets a quote stay open if only white space follows the last line.
  try {
    ProgressCheck::Run(text.substr(0, text.find_last_not_of(" \t\r\n") + 1));
  } catch (const YAML::ParserException& error) {
    if (error.msg != YAML::ErrorMsg::EOF_IN_SCALAR) throw;
    throw YAML::ParserException(ProgressCheck::Run(text + "\n"), "this quote is never closed");
  }
  return YAML::LoadAll(text);
}

}  // namespace ripplemap
