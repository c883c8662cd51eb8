#include "formats/catalog_file/fields.h"

#include "formats/catalog_file/text.h"

namespace ripplemap::catalog_file {

std::string Text(const Tree& value) {
  if (value.is_structured()) throw Error("must be one value, not a list or a mapping");
  if (value.is_null()) return "";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

Tree Items(const Tree& value) {
  if (value.is_null()) return Tree::array();
  return value.is_array() ? value : Tree::array({value});
}

void ReadFields(const Tree& object, const std::vector<Field>& fields) {
  if (!object.is_object()) throw Error("must be a mapping with \"{}\"", fields[0].name);
  std::vector<bool> seen(fields.size());
  for (const auto& entry : object.items()) {
    if (entry.key().starts_with("x-") || entry.key() == "$schema") continue;
    const std::string key = FoldKey(entry.key());
    const auto field = std::ranges::find_if(fields, [&](auto& f) { return key == f.name || key == f.alias; });
    if (field == fields.end()) {
      std::string known;
      for (const Field& f : fields) known += (known.empty() ? "" : ", ") + f.name;
      throw Error("unknown field \"{}\"; the fields are {}", entry.key(), known);
    }
    if (seen[field - fields.begin()]) throw Error("{}: is given twice", field->name);
    seen[field - fields.begin()] = true;
    Within(field->name, [&] { field->read(entry.value()); });
  }
  for (size_t i = 0; i < fields.size(); ++i) {
    if (fields[i].required && !seen[i]) throw Error("{}: is missing", fields[i].name);
  }
}

void ReadEntries(const Tree& entries, const std::function<void(const Tree&)>& read) {
  if (!entries.is_structured() && !entries.is_null()) throw Error("must be a list");
  size_t position = 0;
  for (const auto& item : entries.items()) {
    Tree entry = item.value();
    if (entries.is_object() && entry.is_object()) entry.emplace("name", item.key());
    std::string place = fmt::format("entry {}", ++position);
    if (entry.contains("name") && entry["name"].is_string())
      place += fmt::format(" ({:.60})", entry["name"].dump());
    Within(place, [&] { read(entry); });
  }
}

}  // namespace ripplemap::catalog_file
