#include "formats/netflow/ingest/undecided_file.h"

#include "formats/netflow/ingest/news.h"
#include "plumbing/base/durable_file.h"

namespace ripplemap::netflow {

static_assert(std::is_trivially_copyable_v<UndecidedFlow> && sizeof(UndecidedFlow) == 168,
              "any change to Flow needs a new version of the file");

std::filesystem::path UndecidedFile(const std::filesystem::path& folder) { return folder / "undecided.v1"; }

std::string_view BytesOf(const std::vector<UndecidedFlow>& flows) {
  return {reinterpret_cast<const char*>(flows.data()), flows.size() * sizeof(UndecidedFlow)};
}

std::optional<std::vector<UndecidedFlow>> LoadUndecided(const std::filesystem::path& file) try {
  std::vector<UndecidedFlow> flows;
  ForEachItem<UndecidedFlow>(DurableFile(file).Load().value_or(""),
                             [&](const UndecidedFlow& flow) { flows.push_back(flow); });
  return flows;
} catch (const Damaged&) {
  return std::nullopt;
}

}  // namespace ripplemap::netflow
