#include "plumbing/yaml/documents.h"

#include <yaml-cpp/eventhandler.h>

#include <sstream>
#include <utility>

namespace ripplemap {
namespace {

// At a stray comma, yaml-cpp reports empty documents for ever, and LoadAll would fill the memory with them.
class ProgressCheck : public YAML::EventHandler {
 public:
  static void Run(const std::string& text) {
    std::istringstream in(text);
    YAML::Parser parser(in);
    for (ProgressCheck check; parser.HandleNextDocument(check);) {
    }
  }

 private:
  void OnDocumentStart(const YAML::Mark& mark) override {
    if (std::exchange(position_, mark.pos) == mark.pos)
      throw YAML::ParserException(mark, "unexpected character");
  }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark&, YAML::anchor_t) override {}
  void OnAlias(const YAML::Mark&, YAML::anchor_t) override {}
  void OnScalar(const YAML::Mark&, const std::string&, YAML::anchor_t, const std::string&) override {}
  void OnSequenceStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value) override {}
  void OnSequenceEnd() override {}
  void OnMapStart(const YAML::Mark&, const std::string&, YAML::anchor_t, YAML::EmitterStyle::value) override {
  }
  void OnMapEnd() override {}

  int position_ = -1;
};

}  // namespace

std::vector<YAML::Node> LoadYamlDocuments(const std::string& text) {
  ProgressCheck::Run(text);
  return YAML::LoadAll(text);
}

}  // namespace ripplemap
