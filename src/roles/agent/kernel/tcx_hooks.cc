#include <linux/bpf.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <optional>

#include "plumbing/base/descriptor.h"
#include "roles/agent/kernel/bpf/shared.h"
#include "roles/agent/kernel/hooks.h"

namespace ripplemap {
namespace {

// The kernel's interface, which is newer than Debian 12's headers and libbpf.
constexpr uint32_t kTcxIngress = 46;
constexpr uint32_t kTcxEgress = 47;
constexpr uint32_t kBefore = 1 << 3;
constexpr uint32_t kAfter = 1 << 4;
constexpr uint32_t kById = 1 << 5;
constexpr size_t kMaxPrograms = 64;

struct Placement {
  int32_t ifindex;
  int32_t program_fd;
  uint32_t type;
  uint32_t flags;
  uint32_t replaced_fd;
  uint32_t relative_id;
  uint64_t expected_revision;
};

struct Query {
  int32_t ifindex;
  uint32_t type;
  std::array<uint32_t, 2> flags;
  uint32_t* ids;
  uint32_t count;
  uint32_t padding;
  std::array<uint64_t, 3> unused;
  uint64_t revision;
};

uint32_t TypeOf(Hook hook) { return hook == Hook::kIngress ? kTcxIngress : kTcxEgress; }

struct Chain {
  std::array<uint32_t, kMaxPrograms> ids{};
  uint64_t revision = 0;
};

std::optional<Chain> ChainAt(int ifindex, Hook hook) {
  Chain chain;
  Query query{.ifindex = ifindex, .type = TypeOf(hook), .ids = chain.ids.data(), .count = kMaxPrograms};
  if (syscall(SYS_bpf, BPF_PROG_QUERY, &query, sizeof query) < 0) return std::nullopt;
  chain.revision = query.revision;
  return chain;
}

}  // namespace

bool TcxHooks::Supported() { return ChainAt(kLoopbackIndex, Hook::kEgress).has_value(); }

void TcxHooks::Attach(int ifindex, Hook hook, ProgramHandle program) const {
  const Placement first{.ifindex = ifindex, .program_fd = program.fd, .type = TypeOf(hook), .flags = kBefore};
  CheckSystem(syscall(SYS_bpf, BPF_PROG_ATTACH, &first, sizeof first), "attaching a program");
}

bool TcxHooks::IsAttached(int ifindex, Hook hook, uint32_t program_id) const {
  const std::optional<Chain> chain = ChainAt(ifindex, hook);
  return program_id != 0 && chain && std::ranges::find(chain->ids, program_id) != chain->ids.end();
}

HookState TcxHooks::StateOf(int ifindex, Hook hook) const {
  const Chain chain = ChainAt(ifindex, hook).value_or(Chain{});
  return {.first_program = chain.ids.front(), .revision = chain.revision};
}

// A dead agent's program can't be opened without CAP_SYS_ADMIN, so it is named by its place in the chain.
void TcxHooks::Detach(int ifindex, Hook hook, uint32_t program_id) const {
  const std::optional<Chain> chain = ChainAt(ifindex, hook);
  if (program_id == 0 || !chain) return;
  const auto* const found = std::ranges::find(chain->ids, program_id);
  if (found == chain->ids.end()) return;
  const bool first = found == chain->ids.begin();
  const Placement place{.ifindex = ifindex,
                        .type = TypeOf(hook),
                        .flags = first ? kBefore : kAfter | kById,
                        .relative_id = first ? 0 : *(found - 1),
                        .expected_revision = chain->revision};
  CheckSystem(syscall(SYS_bpf, BPF_PROG_DETACH, &place, sizeof place), "detaching a program");
}

const Hooks& BestHooks() {
  static const TcxHooks kTcx;
  static const FilterHooks kFilters;
  return TcxHooks::Supported() ? static_cast<const Hooks&>(kTcx) : kFilters;
}

}  // namespace ripplemap
