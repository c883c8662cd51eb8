#include "plumbing/base/fuzzing.h"
#include "plumbing/base/log.h"

extern "C" int LLVMFuzzerInitialize(int* /*count*/, char*** /*arguments*/) {
  ripplemap::SetUpLog("fuzz", "error");
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ripplemap::Fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
