#pragma once

namespace ripplemap {

// Flushes the output, and ends the process without its exit handlers. Every program that uses gRPC ends so.
// gRPC's threads outlive its last channel, and OpenSSL's handler frees their state just as they do. OpenSSL
// can't be told to leave it, since cpp-httplib starts it before any code of ours runs.
[[noreturn]] void EndProgram(int exit_code);

}  // namespace ripplemap
