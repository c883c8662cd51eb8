#include <gmock/gmock.h>

#include <cstdio>
#include <cstdlib>

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  const int exit_code = RUN_ALL_TESTS();
  // As the programs do, since gRPC's threads outlive its last channel.
  std::fflush(nullptr);
  std::quick_exit(exit_code);
}
