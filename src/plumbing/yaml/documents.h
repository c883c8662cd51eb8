#pragma once

#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/yaml.h>

#include <map>
#include <string>
#include <vector>

namespace ripplemap {

// Takes a text's events, and by itself does nothing with them. A large text is read much sooner this way than
// as nodes.
class YamlReader : public YAML::EventHandler {
 public:
  // Of a text whose anchors and aliases each stand for a copy.
  struct Size {
    size_t values = 0;
    size_t bytes = 0;
  };

  // Returns on any text. Throws YAML::Exception, also before the event that would pass the limit.
  void Read(const std::string& text, Size limit);

 private:
  virtual void OnText(const YAML::Mark&, const std::string& /*tag*/, YAML::anchor_t, const std::string&) {}
  virtual void OnNothing(YAML::anchor_t) {}
  virtual void OnRepeat(const YAML::Mark&, YAML::anchor_t) {}
  virtual void OnOpen(const YAML::Mark&, YAML::anchor_t, bool /*is_mapping*/) {}
  virtual void OnClose() {}

  void OnDocumentStart(const YAML::Mark& mark) final;
  void OnDocumentEnd() final {}
  void OnScalar(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                const std::string& text) final;
  void OnNull(const YAML::Mark& mark, YAML::anchor_t anchor) final;
  void OnAlias(const YAML::Mark& mark, YAML::anchor_t anchor) final;
  void OnSequenceStart(const YAML::Mark& mark, const std::string&, YAML::anchor_t anchor,
                       YAML::EmitterStyle::value) final {
    Begin(mark, anchor, /*is_mapping=*/false);
  }
  void OnMapStart(const YAML::Mark& mark, const std::string&, YAML::anchor_t anchor,
                  YAML::EmitterStyle::value) final {
    Begin(mark, anchor, /*is_mapping=*/true);
  }
  void OnSequenceEnd() final { End(); }
  void OnMapEnd() final { End(); }

  void Parse(const std::string& text);
  void Begin(const YAML::Mark& mark, YAML::anchor_t anchor, bool is_mapping);
  void End();
  void Count(const YAML::Mark& mark, Size size);
  void Name(const YAML::Mark& mark, YAML::anchor_t anchor, Size size);

  struct Begun {
    YAML::Mark mark;
    YAML::anchor_t anchor = YAML::NullAnchor;
    Size before;
  };

  int position_ = -1;
  YAML::Mark last_scalar_;
  Size limit_;
  Size total_;
  std::vector<Begun> begun_;
  std::map<YAML::anchor_t, Size> named_;
};

// YAML::LoadAll, but it returns on any text, and refuses one that its aliases make far longer. Throws
// YAML::Exception.
std::vector<YAML::Node> LoadYamlDocuments(const std::string& text);

}  // namespace ripplemap
