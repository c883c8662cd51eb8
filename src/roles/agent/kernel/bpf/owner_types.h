// What the programs that find owners and the agent's process both see.
#pragma once

#include "roles/agent/kernel/bpf/shared.h"

enum {
  kMaxSenders = 8192,
  kMaxOwnerIds = 32768,
  kMaxUdpServers = 1024,
  kMaxUdpRoles = 4096,
  kMaxTranslations = 16384,
  kSightingRingBytes = 2 << 20,
  kLineageLength = 8,
  kCgroupDepth = 4,
  kNameBytes = 96,
  kCommandBytes = 16,
  kArgumentBytes = 2048,
  kMaxUnixEnds = 2048,
  kUnixPathBytes = 108,
  kFilesInPage = 256,
  kMaxChildren = 64,
  kProcessesInPage = 64,
  kMaxPairEnds = 8192,
};

// The host's end of a container's veth.
struct ContainerLink {
  uint32_t network;  // the ID that the container's namespace has in the host's
  uint32_t routed;   // it is on no bridge, so the host's own packets use it directly
};

struct CaptureCounts {
  uint64_t arrivals;  // IP packets on their way to the host's IP layer
  uint64_t gaps;      // acknowledgements of bytes that were never seen
};

struct TranslationKey {
  struct Tuple tuple;
  uint32_t udp;
};

// A connection whose addresses this host translates. It is found by either of its tuples.
struct Translation {
  struct Tuple original;
  struct Tuple translated;
  uint16_t forwarded;    // its client is no socket of the host itself, and nor is its server
  uint16_t looped;       // it is a call of the host's own that is led back over loopback
  uint32_t server_link;  // the interface to its server's container, or 0
  uint64_t from_ns;
  uint64_t until_ns;  // when another connection took the tuple, or 0
  uint64_t seen_ns;   // for UDP, when it was last applied
};

// The process may read a connection's events after the next connection has taken its tuple.
struct TranslationHistory {
  struct Translation latest;
  struct Translation earlier;
  uint64_t changes;  // `earlier` is set after the first, and after the second one has been forgotten
};

// One process, while it runs one program in one cgroup. Unlike a PID, it is never reused.
struct ProcessId {
  uint64_t task;  // the kernel's address of its main thread
  uint64_t started_ns;
  uint64_t execs;  // counts on from its parent's
  uint64_t cgroup;
};

struct ProcessFacts {
  struct ProcessId id;
  uint64_t execs_at_fork;
  uint64_t session;
  uint64_t executable;  // its inode's number
  uint64_t folder;      // and that of its working directory
  uint64_t stack;       // its address, which a fork keeps and an exec draws anew
  char command[kCommandBytes];
};

// How a process came to the agent's notice.
enum Notice {
  kByPacket,
  kByUnixSocket,  // Sender::wire and Sender::link are then not set
  kBySweep,       // it need not have sent anything, so its arguments are unknown
};

// What an owner ID stands for.
struct Sender {
  struct ProcessId process;
  uint64_t network;  // the cookie of its socket's network namespace
  // The sender as the packet names it. A call has no port here, and an address only in a container.
  struct Listener wire;
  uint16_t socket_port;  // differs from wire.port if the host redirects that port
  uint8_t in_container;
  uint8_t notice;
  uint64_t link;  // the interface to its container
};

// Reports a sender's first packet, and a server's again now and then.
struct Sighting {
  uint64_t time_ns;
  uint64_t owner;
  struct Sender sender;
  uint64_t home;  // the cookie of the process's own network namespace, or 0 if its main thread has ended
  struct ProcessFacts lineage[kLineageLength];  // the sender, its parent, and so on; then zeros
  char cgroups[kCgroupDepth][kNameBytes];       // its cgroup's name, that one's parent's, and so on
  char memory_cgroups[kCgroupDepth]
                     [kNameBytes];  // the same for that controller, which has a pod with cgroup v1 too
  char hostname[kNameBytes];
  char arguments[kArgumentBytes];
  uint32_t argument_bytes;
};

// One sender's messages at one listening Unix socket.
struct UnixKey {
  uint64_t socket;  // the kernel's address of its name, which the sockets that it accepts share
  uint32_t owner;
  uint32_t serves;
};

struct UnixCount {
  uint64_t messages;
  uint32_t path_bytes;
  char path[kUnixPathBytes];
};

enum SocketUse {
  kSocketListens,   // for UDP: a flow has begun with a datagram to it
  kSocketIsBound,   // a UDP socket that could be a listener
  kSocketIsUnused,  // the same, and it has never received anything, as a working client would have
  kSocketAccepted,  // a TCP connection that the process serves
};

struct HeldSocket {
  struct Listener socket;
  uint16_t use;
  uint16_t reusable;  // by SO_REUSEPORT
};

// A question to the program `inspect_process` about a page of a process's open files, and its answer.
struct Inspection {
  struct ProcessId process;
  uint64_t network;
  uint32_t first_file;

  uint32_t running;
  uint32_t file_count;
  uint32_t socket_count;
  uint32_t connection_count;
  uint32_t unix_listeners;
  uint32_t child_count;
  uint64_t asker;  // the task of the process that asks
  char command[kCommandBytes];
  struct ProcessId children[kMaxChildren];  // of its main thread, that run other programs in its cgroup
  struct HeldSocket sockets[kFilesInPage];
  uint32_t connections[kFilesInPage];  // the inode numbers of TCP sockets that have called, or have a
                                       // loopback client
};

// A process in the host's network namespace, or in that of a watched container.
struct ListedProcess {
  struct ProcessId id;
  uint64_t parent;   // its task
  uint64_t network;  // the namespace's cookie
  uint64_t link;     // the interface to its container, or 0
};

// A question to the program `list_processes`, and its answer.
struct ProcessPage {
  struct ProcessId
      last;  // at which the page before ended. It is all zero before the first and after the last
  uint64_t count;
  struct ListedProcess processes[kProcessesInPage];
  struct ListedProcess wanted;  // for the program `sight_process`
};
