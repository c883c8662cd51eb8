// Reads a process's arguments. A line that is too long to copy is abridged, and not cut, since the word that
// tells two services of one interpreter apart comes after all their options and class paths.
#pragma once

#include "roles/agent/kernel/bpf/maps.h"
#include "roles/agent/kernel/bpf/owner_types.h"

enum {
  kWordStartBytes = 32,
  kWordEndBytes = 96,  // with its NUL
  kArgumentChunkBytes = 1024,
  kMostArgumentChunks = 512,
};

struct ArgumentReader {
  uint64_t next;
  uint64_t end;
  uint64_t kept_bytes;
  uint64_t option_at;  // in `kept`, if the last word is an option; or else 0
  uint64_t within_word;
  char chunk[kArgumentChunkBytes + kWordEndBytes];
  char kept[kArgumentBytes + kWordStartBytes + kWordEndBytes];
};

DEFINE_MAP(argument_reader, BPF_MAP_TYPE_PERCPU_ARRAY, 0, 1, uint32_t, struct ArgumentReader);

RIPPLE_INLINE struct ArgumentReader* GetArgumentReader(void) {
  const uint32_t only = 0;
  return bpf_map_lookup_elem(&argument_reader, &only);
}

RIPPLE_INLINE void KeepFromChunk(struct ArgumentReader* reader, uint64_t first, uint64_t bytes) {
  if (reader->kept_bytes >= kArgumentBytes) return;
  bpf_probe_read_kernel(reader->kept + IndexBelow(reader->kept_bytes, kArgumentBytes),
                        IndexBelow(bytes, kWordStartBytes + kWordEndBytes + 1),
                        reader->chunk + IndexBelow(first, kArgumentChunkBytes - kWordStartBytes));
  reader->kept_bytes += bytes;
}

// Keeps both ends of a long word, and the last of a run of options. Returns whether to go on.
__noinline int AbridgeNextChunk(void) {
  struct ArgumentReader* reader = GetArgumentReader();
  if (!reader || reader->next >= reader->end || reader->kept_bytes >= kArgumentBytes) return 0;
  const int64_t bytes = bpf_probe_read_user_str(reader->chunk, kArgumentChunkBytes, (void*)reader->next);
  if (bytes <= 0) return 0;
  const bool is_short = !reader->within_word && bytes <= kWordStartBytes + kWordEndBytes;
  if (!reader->within_word) {
    const bool is_option = reader->chunk[0] == '-';
    if (is_option && reader->option_at != 0) reader->kept_bytes = reader->option_at;
    reader->option_at = is_option ? reader->kept_bytes : 0;
    KeepFromChunk(reader, 0, is_short ? bytes : kWordStartBytes);
  }
  reader->within_word = bytes == kArgumentChunkBytes;
  reader->next += reader->within_word ? kArgumentChunkBytes - kWordEndBytes : bytes;
  if (!is_short && !reader->within_word) KeepFromChunk(reader, bytes - kWordEndBytes, kWordEndBytes);
  return 1;
}

// Of the current process. Returns how many bytes of the reader's `kept` it has filled.
__noinline int AbridgeArguments(uint64_t first, uint64_t end) {
  struct ArgumentReader* reader = GetArgumentReader();
  if (!reader) return 0;
  if (end - first <= kArgumentBytes)
    return bpf_probe_read_user(reader->kept, IndexBelow(end - first, kArgumentBytes + 1), (void*)first) == 0
               ? end - first
               : 0;
  reader->next = first;
  reader->end = end;
  reader->kept_bytes = reader->option_at = reader->within_word = 0;
  for (int i = 0; i < kMostArgumentChunks && AbridgeNextChunk(); ++i) {
  }
  return Least(reader->kept_bytes, kArgumentBytes);
}
