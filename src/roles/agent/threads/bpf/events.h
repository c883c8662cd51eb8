// What the hooks that follow threads and the agent's process both see.
#pragma once

#include <stdbool.h>
#include <stdint.h>

enum {
  kFollowedPlaces = 1024,
  kFollowedHints = 1 << 15,
  kThreadRingBytes = 4 << 20,
};

// Each kind's comment names the fields that it sets, besides those that all have.
enum ThreadEventKind {
  kThreadSleeps,     // `stack`, a SleepKind in `how`, and a lone socket in `object`. A disk's wait is none
  kThreadSetsAlarm,  // for the sleep that it is about to begin: `stack` and `instant`
  kThreadIsWoken,  // `stack` and `how` as for its sleep, and `waker` if a thread of its process meant to wake
                   // it
  kThreadRuns,     // a clock tick found it in its own code
  kThreadEnds,
  kTimerIsSet,  // a timerfd or a signal's timer: `object` and `instant`
  // These have the socket's inode in `object`, a SocketKind in `how`, and `goroutine`.
  kSocketConnects,
  kSocketSends,        // before the send: `name`, `client`, and `bytes` if they are known
  kSocketReads,        // after the read: `name`, `client`, `bytes`, and for TCP their arrival in `instant`
  kSocketIsEmpty,      // a goroutine's read found nothing
  kSocketHasDatagram,  // `name`, of the one that the next read will take
  kSocketCloses,       // or can take in no more
  // A pipe here is anything that only wakes a thread, such as an eventfd or a socket pair. Both set `object`.
  kPipeIsWritten,
  kPipeIsRead,
  kOtherInput,  // a new connection, the end of a child or of a disk's job, or a signal
};

enum SleepKind {
  kSleepsOnOneFile,  // in a read, or in a poll of one socket
  kSleepsOnFiles,
  kSleepsInEpoll,
  kSleepsOnFutex,
  kSleepsForTime,
  kSleepsOtherwise,
};

enum SocketKind { kTcpClient, kTcpServer, kUnixClient, kUnixServer, kUdpSocket };

struct ThreadEvent {
  int64_t time;  // like `instant`, in monotonic nanoseconds
  int64_t instant;
  uint64_t object;
  union {
    uint64_t stack;      // the thread's stack pointer, which tells where in its code it sleeps
    uint64_t goroutine;  // its address, or 0 outside Go
  };
  uint32_t thread;
  union {
    uint32_t waker;
    uint32_t name;    // as in Message
    uint32_t client;  // at a Unix server: the inode of the other end
  };
  uint32_t bytes;
  uint32_t gaps;   // as in FollowedPlace
  uint16_t place;  // of its process
  uint8_t kind;
  uint8_t how;
  uint32_t unused;
};

struct FollowedPlace {
  uint64_t started_ns;
  int64_t allowance;  // of events
  uint32_t gaps;      // changes whenever an event is lost
  uint32_t tries;     // of finding a goroutine, in vain
  bool sends_datagrams;
} __attribute__((aligned(64)));

// A process whose hint is zero is not followed, which spares nearly all others the map.
static inline uint32_t HintOfProcess(uint64_t started_ns) {
  return (started_ns * 0x9E3779B97F4A7C15ULL >> 40) % kFollowedHints;
}
