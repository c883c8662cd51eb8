#include "plumbing/base/end_program.h"

#include <cstdio>
#include <cstdlib>

namespace ripplemap {

void EndProgram(int exit_code) {
  std::fflush(nullptr);
  std::quick_exit(exit_code);
}

}  // namespace ripplemap
