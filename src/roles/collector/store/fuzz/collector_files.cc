// A collector's logs, indexes, sums and small files.
#include "formats/sums/host_sum.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/fuzzing.h"
#include "roles/collector/store/log_scan.h"
#include "roles/collector/store/segment_index.h"

void ripplemap::Fuzz(std::string_view input) {
  Unframed(input);
  MayRefuse([&] { HostSum().AddEncoded(input, /*origin=*/1); });
  const std::filesystem::path log = FileWith(input);
  ScanLog(*OpenDisk(log.parent_path())->Open(log.filename()), {0, input.size()}, /*marker=*/0,
          [](auto&&...) {});
  if (pb::SegmentIndex saved; saved.ParseFromString(std::string(input)))
    MayRefuse([&] { SegmentIndex(saved).ToProto(); });
}
