// Two ways to attach a traffic-control program to an interface. With both the program outlives a killed
// agent, so that packets in the delay line still find their way out, in order. Failures throw Error.
#pragma once

#include <cstdint>

namespace ripplemap {

enum class Hook { kIngress, kEgress };

struct ProgramHandle {
  int fd = -1;
  uint32_t id = 0;
};

// The two programs that watch interfaces.
struct WatcherIds {
  uint32_t ingress = 0;
  uint32_t egress = 0;
};

struct HookState {
  uint32_t first_program = 0;
  uint64_t revision = 0;  // changes with the hook's programs; always 0 if the kernel keeps none
};

class Hooks {
 public:
  virtual ~Hooks() = default;

  // Puts the program first, so that no other can hide a packet from it.
  virtual void Attach(int ifindex, Hook hook, ProgramHandle program) const = 0;
  virtual bool IsAttached(int ifindex, Hook hook, uint32_t program_id) const = 0;
  virtual HookState StateOf(int ifindex, Hook hook) const = 0;
  // Does nothing if it isn't attached.
  virtual void Detach(int ifindex, Hook hook, uint32_t program_id) const = 0;
  // Whether Attach() would fill the interface's only place for an ingress qdisc, which others may want.
  virtual bool WouldAddQdisc(int /*ifindex*/) const { return false; }
};

// For Linux 6.6 and later. Traffic is not disturbed, and nothing is left behind.
class TcxHooks final : public Hooks {
 public:
  static bool Supported();

  void Attach(int ifindex, Hook hook, ProgramHandle program) const override;
  bool IsAttached(int ifindex, Hook hook, uint32_t program_id) const override;
  HookState StateOf(int ifindex, Hook hook) const override;
  void Detach(int ifindex, Hook hook, uint32_t program_id) const override;
};

// Filters on a clsact qdisc, one agent's to a hook. The kernel drops the interface's outgoing packets while
// it adds or removes that qdisc, so it is added once and then stays.
class FilterHooks final : public Hooks {
 public:
  // The ID of the program in an agent's filter, or 0 if there is none.
  static uint32_t Find(int ifindex, Hook hook);

  void Attach(int ifindex, Hook hook, ProgramHandle program) const override;
  bool IsAttached(int ifindex, Hook hook, uint32_t program_id) const override;
  HookState StateOf(int ifindex, Hook hook) const override;
  void Detach(int ifindex, Hook hook, uint32_t program_id) const override;
  bool WouldAddQdisc(int ifindex) const override;
};

// The better of the two that this kernel has.
const Hooks& BestHooks();

}  // namespace ripplemap
