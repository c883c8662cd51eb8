#include "questions/source/packing.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <memory>

namespace ripplemap {
namespace {

constexpr std::string_view kTag = "RMZ1";
constexpr int kLevel = 3;
constexpr int kSmallestWindowLog = 10;
constexpr int kLargestWindowLog = 30;
constexpr size_t kLargestPlain = size_t{1} << kLargestWindowLog;
constexpr size_t kHighestRatio = ZSTD_BLOCKSIZE_MAX / 4;  // a block has a header of three bytes

size_t Check(size_t result) {
  if (ZSTD_isError(result) != 0) throw Error("compressed data: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

std::string Pack(std::string_view plain, std::string_view base) {
  if (plain.size() > kLargestPlain)
    throw Error("{} bytes are too many to store in one file, which may hold 1 GiB", plain.size());
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  Check(ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel, kLevel));
  Check(ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_checksumFlag, 1));
  if (!base.empty()) {
    const int window = static_cast<int>(std::bit_width(base.size() + plain.size()));
    Check(ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_windowLog,
                                 std::clamp(window, kSmallestWindowLog, kLargestWindowLog)));
    Check(ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_enableLongDistanceMatching, 1));
    Check(ZSTD_CCtx_refPrefix(zstd.get(), base.data(), base.size()));
  }
  std::string packed(kTag);
  packed.resize(kTag.size() + ZSTD_compressBound(plain.size()));
  packed.resize(kTag.size() + Check(ZSTD_compress2(zstd.get(), &packed[kTag.size()],
                                                   packed.size() - kTag.size(), plain.data(), plain.size())));
  packed.shrink_to_fit();
  return packed;
}

std::string Unpack(std::string_view packed, std::string_view base) {
  if (!packed.starts_with(kTag)) throw Error("compressed data: damaged, or in a newer format");
  packed.remove_prefix(kTag.size());
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kLargestPlain) throw Error("compressed data: damaged, or over 1 GiB");
  if (size > packed.size() * kHighestRatio)
    throw Error("compressed data: damaged, as it is too short for its size");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd(ZSTD_createDCtx(), ZSTD_freeDCtx);
  Check(ZSTD_DCtx_refPrefix(zstd.get(), base.data(), base.size()));
  std::string plain(size, '\0');
  Check(ZSTD_decompressDCtx(zstd.get(), plain.data(), plain.size(), packed.data(), packed.size()));
  return plain;
}

}  // namespace ripplemap
