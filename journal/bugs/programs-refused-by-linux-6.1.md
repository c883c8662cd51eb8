# The agent could not start on Debian 12's own kernel

State: fixed

**Found by** the lead developer (a model), who followed the deployment guide under systemd on an emulated Debian 12 with Linux 6.1.0-50. The agent exited at each start with "loading the BPF programs ... Permission denied". 0.3.0 does the same.
No test saw it, because they all ran on a much newer kernel.

**Cause.** We took a program that one verifier accepts for a valid program. 6.1's forgets the bound of a 32-bit index that is kept on the stack, or that was checked on a copy. One such index was a trial's lane, in 0.3.0 too. Two more were the halves of
`Likeness`, which clang passes in one register.

**Wrong guess.** We expected the stack to be the trouble, and had counted its bytes by hand after each change. It fits.

**Fix.** `IndexBelow` checks those indexes again where they are used, behind an empty `asm` that the optimizer can't see through. The two messages that asked for Linux 5.15 now ask for 6.1, as the docs do.

**Test.** `old_kernel_system` boots Debian's 6.1 under emulation and loads the programs with each sensor, in about 20 s. It failed at each of the two places in turn. The kernel comes from the installer's package, which leaves `/boot` alone.

With the fix, the package ran under its units on that machine: the agent recorded nginx's call, and the map listed it as seen. Every node was restarted and the agent was killed, and nothing crashed.
Emulated timers are too late for holds, so none was made on 6.1.

**Cost.** A comparison for each index. The tests need qemu and a package of 130 MB.
