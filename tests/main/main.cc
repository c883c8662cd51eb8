#include <gmock/gmock.h>

#include "plumbing/base/end_program.h"

#ifdef CHECK_LEAKS
#include <sanitizer/lsan_interface.h>
#endif

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  const int exit_code = RUN_ALL_TESTS();
#ifdef CHECK_LEAKS
  __lsan_do_leak_check();  // which is otherwise an exit handler
#endif
  ripplemap::EndProgram(exit_code);
}
