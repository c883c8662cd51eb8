# A locked-down kernel's refusal was blamed on its version

State: fixed

**Found by** reading the kernel's list of helpers beside our programs (a model).

**Cause.** `lockdown=confidentiality` withdraws `bpf_probe_read_kernel`, which every sensor uses. The error named only the version and the build options.

**Fix.** The agent first loads six instructions that call that helper, and names lockdown if the verifier refuses them. Reading the setting would need securityfs, which a container lacks. libbpf's own probe was the first choice, but it goes by the verifier's words, and those have changed since Debian 12's libbpf.

**Test.** `old_kernel_system` boots its emulated machine with that option.
