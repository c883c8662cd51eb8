# Installing beyond Debian

## The problem

The only package was Debian 12's, and the program links 85 of that release's libraries. Most estates run RHEL or Ubuntu, where it can't start, and RHEL has no etcd.
Nobody could tell whether a host would do without starting an agent on its real interfaces. Under SELinux the chart's agents would crash, and blame the kernel's version.

## The packages

Only the last option was built. The others lost on reasoning alone.

| Option | Verdict |
| --- | --- |
| Build on each distribution | We have none to build or test on, and their versions of gRPC and Abseil differ |
| Link statically | It needs a static archive of every library, and a second build that no test uses |
| Bundle all but the C library | The program needs Debian's glibc 2.36, and Enterprise Linux 8 and 9 have 2.28 and 2.34 |
| A script that starts a bundled loader, from any folder | `/proc/self/exe` is then the loader, which breaks `up` and `join --serve` |
| Bundle everything, and point the programs at `/opt/ripplemap/lib` with `patchelf` | Chosen. It is the tested binary, and each package has 29 MB |

The price is a fixed folder, and libraries that the system's updates don't reach. `share/doc/ripplemap/bundled` lists their versions. The supervisor now prefers an etcd beside its own program.

We guessed that `ldd` shows all that a program needs. It doesn't show [the files that `iconv` loads](bugs/encodings-need-the-c-librarys-modules.md).

**What was run.** The root has conda-forge's copy of Enterprise Linux 8's glibc 2.28, with bash and coreutils, on this machine's Linux 6.18. The tutorial passed from the archive in 72 s and from the RPM in 80 s, once each.
Every `ripplemap` process ran inside that root. The tutorial's shell, nginx, `ip` and `nft` ran outside it, since conda-forge has neither of the last two.

**What was not.** The root has no systemd, no SELinux and only a stand-in for `useradd`, and Debian's `rpm` installed into it. RHEL 9's kernel is 5.14 with backports, and nobody knows whether the agent's programs load there.

## `doctor`

A list of checks, such as the kernel's version and its config, would drift from the agent and misjudge kernels with backports. So `doctor` starts the agent's own datapath, governor and follower in an empty network namespace, and prints what they say.
That needs `CAP_SYS_ADMIN`, which the agent doesn't. It can't see a policy that confines only the unit, an interface that refuses a hook, or a stall outside its ten seconds.

The agent now tells a refusal by policy from an old kernel, because its six-instruction trial program is refused too. That was tested with a user namespace, and not with SELinux.

## The chart

Kubernetes' documentation says that only "volumes that support SELinux labeling" are relabelled, and its `hostPath` plugin declares `SELinuxRelabel: false`. So the agents, the sweeper and every pod on a node's folder ask for the type `spc_t`.
Those servers lose SELinux's confinement, but still run as nobody, with no capabilities. Relabelling the folder in an init container would keep them confined, and was left out because it can't be tried here.

A test reads the rendered pods. The lab's test passes with the new fields, which shows only that nodes without SELinux ignore them.
