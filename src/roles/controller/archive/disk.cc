#include "roles/controller/archive/disk.h"

#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/list_folder.h"

namespace ripplemap::controller {

std::optional<std::string> FolderDisk::Read(const std::string& name) { return ReadIfPresent(root_ / name); }

bool FolderDisk::Has(const std::string& name) {
  std::error_code error;
  const bool present = std::filesystem::exists(root_ / name, error);
  if (error) throw Unreadable("{}: {}", (root_ / name).native(), error.message());
  return present;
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
  std::error_code error;
  for (const auto& entry : ListFolder(root_ / folder, error)) {
    names.push_back(fmt::format("{}/{}", folder, entry.path().filename().string()));
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw Unreadable("{}: {}", (root_ / folder).native(), error.message());
  return names;
}

}  // namespace ripplemap::controller
