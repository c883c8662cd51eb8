#pragma once

#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/yaml.h>

#include <string>
#include <vector>

namespace ripplemap {

// Takes a text's events, and by itself does nothing with them. A large text is read much sooner this way than
// as nodes.
class YamlReader : public YAML::EventHandler {
 public:
  // Returns on any text. Throws YAML::Exception.
  void Read(const std::string& text);

 private:
  void Parse(const std::string& text);

  virtual void OnText(const YAML::Mark&, const std::string& /*tag*/, YAML::anchor_t, const std::string&) {}
  void OnDocumentStart(const YAML::Mark& mark) final;
  void OnScalar(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                const std::string& text) final;
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark&, YAML::anchor_t) override {}
  void OnAlias(const YAML::Mark&, YAML::anchor_t) override {}
  void OnSequenceStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value) override {}
  void OnSequenceEnd() override {}
  void OnMapStart(const YAML::Mark&, const std::string&, YAML::anchor_t, YAML::EmitterStyle::value) override {
  }
  void OnMapEnd() override {}

  int position_ = -1;
  YAML::Mark last_scalar_;
};

// YAML::LoadAll, but it returns on any text. Throws YAML::Exception.
std::vector<YAML::Node> LoadYamlDocuments(const std::string& text);

}  // namespace ripplemap
