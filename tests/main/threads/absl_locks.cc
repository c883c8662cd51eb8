// Shows Abseil's locks to ThreadSanitizer. Debian builds Abseil without it, so all that those locks guard, in
// our code and in gRPC's, would look like a race. The dynamic linker prefers these definitions, which pass
// each call on.
#include <absl/synchronization/mutex.h>
#include <dlfcn.h>
#include <sanitizer/tsan_interface.h>

namespace {

// Calls Abseil's own definition of the function that `self` is.
template <auto self, typename Result = void, typename... Arguments>
Result PassOn(const char* symbol, Arguments... arguments) {
  static const auto kOriginal = reinterpret_cast<Result (*)(Arguments...)>(dlsym(RTLD_NEXT, symbol));
  return kOriginal(arguments...);
}

// Stands for a wait that lets go of `lock` and takes it again.
class LetGo {
 public:
  explicit LetGo(void* lock) : lock_(lock) { __tsan_release(lock_); }
  ~LetGo() { __tsan_acquire(lock_); }

 private:
  void* const lock_;
};

}  // namespace

using absl::CondVar;
using absl::Mutex;

void Mutex::Lock() {
  PassOn<&Mutex::Lock>("_ZN4absl7debian35Mutex4LockEv", this);
  __tsan_acquire(this);
}

bool Mutex::TryLock() {
  const bool taken = PassOn<&Mutex::TryLock, bool>("_ZN4absl7debian35Mutex7TryLockEv", this);
  if (taken) __tsan_acquire(this);
  return taken;
}

void Mutex::Unlock() {
  __tsan_release(this);
  PassOn<&Mutex::Unlock>("_ZN4absl7debian35Mutex6UnlockEv", this);
}

void Mutex::ReaderLock() {
  PassOn<&Mutex::ReaderLock>("_ZN4absl7debian35Mutex10ReaderLockEv", this);
  __tsan_acquire(this);
}

void Mutex::ReaderUnlock() {
  __tsan_release(this);
  PassOn<&Mutex::ReaderUnlock>("_ZN4absl7debian35Mutex12ReaderUnlockEv", this);
}

void Mutex::Await(const Condition& cond) {
  const LetGo wait(this);
  PassOn<&Mutex::Await>("_ZN4absl7debian35Mutex5AwaitERKNS0_9ConditionE", this, &cond);
}

bool Mutex::AwaitWithTimeout(const Condition& cond, Duration timeout) {
  const LetGo wait(this);
  return PassOn<&Mutex::AwaitWithTimeout, bool>(
      "_ZN4absl7debian35Mutex16AwaitWithTimeoutERKNS0_9ConditionENS0_8DurationE", this, &cond, timeout);
}

void CondVar::Wait(Mutex* mu) {
  const LetGo wait(mu);
  PassOn<&CondVar::Wait>("_ZN4absl7debian37CondVar4WaitEPNS0_5MutexE", this, mu);
}

bool CondVar::WaitWithDeadline(Mutex* mu, Time deadline) {
  const LetGo wait(mu);
  return PassOn<&CondVar::WaitWithDeadline, bool>(
      "_ZN4absl7debian37CondVar16WaitWithDeadlineEPNS0_5MutexENS0_4TimeE", this, mu, deadline);
}
