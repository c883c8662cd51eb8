#include "roles/controller/archive/disk.h"

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/list_folder.h"

namespace ripplemap::controller {

std::optional<std::string> FolderDisk::Read(const std::string& name) {
  try {
    return ReadFile(root_ / name);
  } catch (const Error&) {
    return std::nullopt;
  }
}

bool FolderDisk::Has(const std::string& name) {
  std::error_code same_as_missing;
  return std::filesystem::exists(root_ / name, same_as_missing);
}

void FolderDisk::Write(const std::string& name, std::string_view content) {
  const std::filesystem::path path = root_ / name;
  CreateFolderDurably(path.parent_path());
  WriteFileDurably(path, content);
}

void FolderDisk::Remove(const std::string& name) {
  std::error_code tried_again_later;
  std::filesystem::remove(root_ / name, tried_again_later);
}

std::vector<std::string> FolderDisk::List(std::string_view folder) {
  std::vector<std::string> names;
  std::error_code same_as_empty;
  for (const auto& entry : ListFolder(root_ / folder, same_as_empty)) {
    names.push_back(fmt::format("{}/{}", folder, entry.path().filename().string()));
  }
  return names;
}

}  // namespace ripplemap::controller
