#include "roles/controller/archive/blob.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "plumbing/base/file.h"
#include "plumbing/rpc/rpc.h"
#include "questions/source/packing.h"

namespace ripplemap::controller {
namespace {

constexpr std::array kKinds = {kCatalogBlob, kMapBlob, kReleaseBlob, kStateBlob, kTestsBlob};
constexpr size_t kLargestBlob = kMaxMessageBytes - kMebibyte;
constexpr size_t kHashDigits = size_t{2} * SHA256_DIGEST_LENGTH;

std::string HashOf(const std::string& data) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(data.data()), data.size(), hash.data());
  return absl::BytesToHexString({reinterpret_cast<const char*>(hash.data()), hash.size()});
}

}  // namespace

pb::Blob MakeBlob(std::string_view kind, std::string_view plain, std::string_view base) {
  pb::Blob blob;
  blob.set_data(Pack(plain, base));
  if (blob.data().size() > kLargestBlob) {
    throw Error("a {} file of {} bytes is too large to send to another controller", kind, blob.data().size());
  }
  blob.set_id(fmt::format("{}/{}", kind, HashOf(blob.data())));
  return blob;
}

bool IsBlobId(std::string_view id) {
  const size_t slash = id.find('/');
  if (slash == std::string_view::npos || std::ranges::count(kKinds, id.substr(0, slash)) == 0) return false;
  const std::string_view hash = id.substr(slash + 1);
  return hash.size() == kHashDigits && hash.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

bool IsIntact(const pb::Blob& blob) {
  return IsBlobId(blob.id()) && blob.id().ends_with(HashOf(blob.data()));
}

}  // namespace ripplemap::controller
