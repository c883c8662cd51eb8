#include "plumbing/node/removed_keys.h"

#include "plumbing/base/file.h"
#include "plumbing/config/yaml.h"
#include "proto/notices.pb.h"

namespace ripplemap {

constexpr uint32_t kRemovedKeysFormat = 1;

std::string FormatRemovedKeys(const RevocationList& keys) {
  pb::Notice::Text text;
  text.set_format(kRemovedKeysFormat);
  *text.mutable_revocations() = keys;
  return ToYaml(text);
}

RevocationList ReadRemovedKeys(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / kRemovedKeysName;
  if (!exists(file)) return {};
  pb::Notice::Text text;
  ParseYaml(ReadFile(file), file, text);
  if (text.format() != kRemovedKeysFormat)
    throw Error("{} is damaged, or of a later release: put back a whole copy", file.native());
  return text.revocations();
}

}  // namespace ripplemap
