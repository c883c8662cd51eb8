#include "roles/agent/kernel/programs.h"

#include <absl/random/random.h>
#include <absl/strings/ascii.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <map>
#include <string>
#include <thread>

#include "agent.skel.h"
#include "plumbing/base/file.h"
#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/log.h"
#include "roles/agent/kernel/detour.h"
#include "roles/agent/kernel/netlink.h"

namespace ripplemap {
namespace {

constexpr size_t kMaxMapsInProgram = 64;

int LogLibbpf(libbpf_print_level level, const char* format, va_list arguments) {
  if (level == LIBBPF_DEBUG) return 0;
  char* text = nullptr;
  if (vasprintf(&text, format, arguments) < 0) return 0;
  const std::unique_ptr<char, void (*)(void*)> owner(text, free);
  LogDebug("libbpf", {{"text", std::string(absl::StripAsciiWhitespace(text))}});
  return 0;
}

AgentSkeleton* OpenSkeleton() {
  AgentSkeleton* skeleton = AgentSkeleton__open();
  if (skeleton == nullptr) CheckSystem(-1, "opening the BPF programs");
  return skeleton;
}

// Lockdown withdraws this helper from every program, and a container can't read the setting itself. Debian
// 12's libbpf has a probe for helpers, but doesn't know how newer kernels word their refusal.
void RequireKernelReads() {
  const std::array<bpf_insn, 6> read_nothing = {
      {{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = 1, .src_reg = 10},
       {.code = BPF_ALU64 | BPF_ADD, .dst_reg = 1, .imm = -8},
       {.code = BPF_ALU64 | BPF_MOV, .dst_reg = 2, .imm = 8},
       {.code = BPF_ALU64 | BPF_MOV, .dst_reg = 3},
       {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_probe_read_kernel},
       {.code = BPF_JMP | BPF_EXIT}}};
  const int program = bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, nullptr, "GPL", read_nothing.data(),
                                    read_nothing.size(), nullptr);
  if (program >= 0) close(program);
  if (program == -EPERM || program == -EACCES) {
    throw Error(
        "BPF is forbidden here in spite of the agent's capabilities: look for a denial by SELinux, AppArmor "
        "or "
        "seccomp, or a user namespace");
  }
  if (program != -EINVAL) return;
  throw Error(
      "the kernel lets no BPF program read its memory, as with lockdown=confidentiality (see "
      "/sys/kernel/security/lockdown); the agent needs lockdown=integrity or none");
}

template <typename Info>
Info InfoOf(int object, Info info = {}) {
  uint32_t size = sizeof info;
  CheckSystem(bpf_obj_get_info_by_fd(object, &info, &size), "reading a BPF object");
  return info;
}

std::map<std::string, Descriptor> MapsOf(uint32_t program_id) {
  const Descriptor program(CheckSystem(bpf_prog_get_fd_by_id(program_id), "without CAP_SYS_ADMIN"));
  std::array<uint32_t, kMaxMapsInProgram> ids{};
  bpf_prog_info request{};
  request.nr_map_ids = ids.size();
  request.map_ids = reinterpret_cast<uintptr_t>(ids.data());
  const uint32_t count = InfoOf(program.get(), request).nr_map_ids;
  std::map<std::string, Descriptor> maps;
  for (uint32_t i = 0; i < count && i < ids.size(); ++i) {
    Descriptor map(CheckSystem(bpf_map_get_fd_by_id(ids[i]), "opening a BPF map"));
    const std::string name = InfoOf<bpf_map_info>(map.get()).name;
    maps[name] = std::move(map);
  }
  return maps;
}

ProgramHandle HandleOf(const bpf_program* program) {
  const int fd = bpf_program__fd(program);
  return {fd, InfoOf<bpf_prog_info>(fd).id};
}

void RunOnBlankFrame(const bpf_program* program) {
  const std::array<uint8_t, kShortestPacketBytes> frame{};
  bpf_test_run_opts run{.sz = sizeof run, .data_in = frame.data(), .data_size_in = frame.size()};
  bpf_prog_test_run_opts(bpf_program__fd(program), &run);
}

Descriptor Trace(const bpf_program* program) {
  const std::string what = fmt::format("attaching to the tracepoint {}", bpf_program__section_name(program));
  return Descriptor(CheckSystem(bpf_raw_tracepoint_open(nullptr, bpf_program__fd(program)), what));
}

template <typename View>
View ViewOf(const bpf_map* map) {
  return {bpf_map__fd(map), bpf_map__name(map)};
}

// A power of two. Each CPU sets some entries of each piece aside, which must leave most of them to the flows.
uint32_t CountFlowPieces() {
  constexpr uint32_t kEntriesForCpu = 4 * 128;
  const auto cpus = static_cast<uint32_t>(std::max(libbpf_num_possible_cpus(), 1));
  return std::bit_floor(std::clamp<uint32_t>(kMaxFlows / kEntriesForCpu / cpus, 1, kMapPieces));
}

// Fills a map of maps, as from DEFINE_PIECES.
template <typename Key, typename Value>
std::vector<Descriptor> MakePieces(const bpf_map* whole, bpf_map_type type, uint32_t flags, uint32_t entries,
                                   uint32_t count) {
  const bpf_map_create_opts options{.sz = sizeof options, .map_flags = flags};
  std::vector<Descriptor> pieces;
  std::vector<uint32_t> places;
  std::vector<int> numbers;
  for (uint32_t i = 0; i < count; ++i) {
    pieces.emplace_back(CheckSystem(
        bpf_map_create(type, bpf_map__name(whole), sizeof(Key), sizeof(Value), entries / count, &options),
        "making a piece of a BPF map"));
    places.push_back(i);
    numbers.push_back(pieces.back().get());
  }
  CheckSystem(bpf_map_update_batch(bpf_map__fd(whole), places.data(), numbers.data(), &count, nullptr),
              "joining the pieces of a BPF map");
  return pieces;
}

}  // namespace

void SendLibbpfToLog() { libbpf_set_print(LogLibbpf); }

Programs::Programs(const Options& options) : skeleton_(OpenSkeleton(), AgentSkeleton__destroy) {
  auto& constants = *skeleton_->rodata;
  std::ranges::copy(options.lane_ifindexes, constants.lane_ifindexes);
  constants.record_messages = options.sensor >= Sensor::kRequests ? 1 : 0;
  constants.record_owners = options.sensor >= Sensor::kOwners ? 1 : 0;
  const uint32_t rings =
      std::min<uint32_t>(std::bit_floor(std::thread::hardware_concurrency() | 1), kMaxEventRings);
  constants.event_rings = rings;
  constants.ring_slots = kEventSlots / rings;
  constants.flow_pieces = CountFlowPieces();
  constants.flow_seed = absl::Uniform<uint64_t>(absl::BitGen());
  constants.own_network = NamespaceCookie();
  constants.span_us = kSpanLength;
  constants.kernel_tick_us = KernelTick();
  CheckSystem(getrandom(constants.coin_key, sizeof constants.coin_key, 0), "drawing the coins' key");
  bpf_program__set_autoload(skeleton_->progs.on_send,
                            options.sensor >= Sensor::kOwners &&
                                libbpf_find_vmlinux_btf_id("sock_send_length", BPF_TRACE_RAW_TP) > 0);
  bpf_program__set_autoload(skeleton_->progs.on_v6_lookup,
                            libbpf_find_vmlinux_btf_id("fib6_table_lookup", BPF_TRACE_RAW_TP) > 0);
  adopted_ = options.predecessor != 0 && Adopt(options.predecessor);
  RequireKernelReads();
  RunWithDetour([&] {
    CheckSystem(AgentSkeleton__load(skeleton_.get()),
                "loading the BPF programs (they need Linux 6.1 or later with CONFIG_BPF_SYSCALL and "
                "CONFIG_DEBUG_INFO_BTF; "
                "log_level debug shows the kernel's reasons)");
    flow_pieces_ = MakePieces<uint64_t, Flow>(skeleton_->maps.flows, BPF_MAP_TYPE_LRU_HASH, 0, kMaxFlows,
                                              CountFlowPieces());
    ring_.emplace(MakePieces<uint32_t, Event>(skeleton_->maps.events, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE,
                                              kEventSlots, kMapPieces),
                  std::span(skeleton_->bss->ring_cursors, rings));
  });
  const auto& programs = skeleton_->progs;
  entries_ = {HandleOf(programs.on_ingress), HandleOf(programs.on_egress), HandleOf(programs.on_line_entry),
              HandleOf(programs.on_line_exit)};
  if (!adopted_) line_state().Set(0, {.layout = kStateLayout});
}

bool Programs::Adopt(uint32_t predecessor) {
  const std::array ours = {skeleton_->maps.line_state, skeleton_->maps.instances, skeleton_->maps.credits};
  std::map<std::string, Descriptor> theirs;
  try {
    theirs = MapsOf(predecessor);
    for (const bpf_map* map : ours) {
      const auto info = InfoOf<bpf_map_info>(theirs[bpf_map__name(map)].get());
      if (info.key_size != bpf_map__key_size(map) || info.value_size != bpf_map__value_size(map)) {
        throw Error("{} has another size", info.name);
      }
    }
    const auto state = BpfMap<uint32_t, LineState>(theirs["line_state"].get(), "line_state").Find(0);
    if (!state || state->layout != kStateLayout) throw Error("they have another layout");
  } catch (const Error& error) {
    LogWarning("can't take over the last agent's budgets", {{"cause", error.what()}});
    return false;
  }
  for (bpf_map* map : ours) {
    CheckSystem(bpf_map__reuse_fd(map, theirs[bpf_map__name(map)].get()), "taking over a BPF map");
  }
  return true;
}

const bpf_object* Programs::object() const { return skeleton_->obj; }
volatile Control& Programs::control() { return skeleton_->bss->control; }
const volatile Counters& Programs::counters() const { return skeleton_->bss->counters; }

BpfMap<uint32_t, LineState> Programs::line_state() const {
  return ViewOf<decltype(line_state())>(skeleton_->maps.line_state);
}
BpfMap<uint32_t, Instance> Programs::instances() const {
  return ViewOf<decltype(instances())>(skeleton_->maps.instances);
}
BpfMap<CreditKey, Balance> Programs::credits() const {
  return ViewOf<decltype(credits())>(skeleton_->maps.credits);
}
BpfMap<Listener, uint32_t> Programs::listeners() const {
  return ViewOf<decltype(listeners())>(skeleton_->maps.listeners);
}
BpfMap<RuleKey, TrialRule> Programs::rules() const {
  return ViewOf<decltype(rules())>(skeleton_->maps.rules);
}
BpfMap<WireAddress, bool> Programs::spared_clients() const {
  return ViewOf<decltype(spared_clients())>(skeleton_->maps.spared_clients);
}
BpfMap<CreditKey, bool> Programs::own_clients() const {
  return ViewOf<decltype(own_clients())>(skeleton_->maps.own_clients);
}
BpfMap<uint32_t, Terms> Programs::terms() const { return ViewOf<decltype(terms())>(skeleton_->maps.terms); }
BpfMap<WireAddress, bool> Programs::local_addresses() const {
  return ViewOf<decltype(local_addresses())>(skeleton_->maps.local_addresses);
}
BpfMap<uint32_t, bool> Programs::bare_interfaces() const {
  return ViewOf<decltype(bare_interfaces())>(skeleton_->maps.bare_interfaces);
}

uint32_t Programs::OwnerOfClient(const Tuple& ends) const {
  const uint64_t seed = skeleton_->rodata->flow_seed;
  const uint64_t key = FlowKey(HashEnd(seed, &ends.client, ends.client_port),
                               HashEnd(seed, &ends.server, ends.server_port), false);
  const Descriptor& piece = flow_pieces_[PieceOfFlow(key, flow_pieces_.size())];
  const std::optional<Flow> flow = BpfMap<uint64_t, Flow>(piece.get(), "flows").Find(key);
  return flow ? flow->owner : 0;
}

Descriptor Programs::WatchDeliveries() const {
  const Descriptor network = OpenFile("/proc/thread-self/ns/net", O_RDONLY);
  const int program = bpf_program__fd(skeleton_->progs.on_delivery);
  return Descriptor(CheckSystem(bpf_link_create(program, network.get(), BPF_SK_LOOKUP, nullptr),
                                "attaching to the network namespace's socket lookups"));
}

Descriptor Programs::WatchDrops() const { return Trace(skeleton_->progs.on_drop); }

std::array<Descriptor, 3> Programs::WatchFailures() const {
  const auto& programs = skeleton_->progs;
  return {Trace(programs.on_socket_state), Trace(programs.on_socket_end),
          bpf_program__autoload(programs.on_v6_lookup) ? Trace(programs.on_v6_lookup) : Descriptor()};
}

std::optional<Descriptor> Programs::WatchUnixCalls() const {
  if (!bpf_program__autoload(skeleton_->progs.on_send)) return std::nullopt;
  const int link = bpf_raw_tracepoint_open(nullptr, bpf_program__fd(skeleton_->progs.on_send));
  if (link < 0) return std::nullopt;
  return Descriptor(link);
}

Micros Programs::LastProbeSent() const {
  return static_cast<Micros>(skeleton_->bss->probe_route.primed_ns) / kNanosPerMicro;
}

// A probe that isn't sent never comes out, which is how the caller learns of it.
void Programs::SendProbe() { RunOnBlankFrame(skeleton_->progs.send_probe); }

bool Programs::IsAloneOnCpu() const {
  bpf_test_run_opts run{.sz = sizeof run};
  return bpf_prog_test_run_opts(bpf_program__fd(skeleton_->progs.count_runnable), &run) == 0 &&
         run.retval == 1;
}

void Programs::EndOverdueHolds() {
  if (skeleton_->bss->timed_lanes != 0) RunOnBlankFrame(skeleton_->progs.end_overdue_holds);
}

}  // namespace ripplemap
