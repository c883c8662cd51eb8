# The delay budget

**Problem.** At every hold, at most 2% of an instance's requests may have been held, by the clock minute and by the last
60 seconds, as an outside observer with another clock would count them, and across restarts. The check runs in the
kernel, under a spin lock. A service with 100 requests a minute earns about two holds a minute, so slack is costly.

## Counting

- A token bucket is the usual tool, and can't keep this promise: its credit outlives the requests that earned it.
- Exact timestamps need memory in proportion to the rate: 2.4 million for the busiest service.
- Chosen: a ring of 250 ms ticks with running sums, 2 KiB an instance. Requests are forgotten a tick early and holds a
  tick late, and 250 ms on each side of the minute's turn is left out. So any observer within 250 ms agrees. A unit test
  recounts 10 hours of uneven traffic from the raw history by three skewed clocks. Steady traffic of 200 requests a second
  gets over 97% of its 2%.

The window uses the monotonic clock, and only the minute uses the time of day. If that jumps, the minute's counts start
again. This is safe, because each stretch keeps the budget by itself, and so does any sum of stretches.

The same argument fails for the sliding window: after a restart, old holds can outlast the old requests that paid for
them. So a restart must know the counts, or wait.

## Restarts

"Seen" may be too low, never too high. So requests that go by while no agent runs earn nothing, but a repeated SYN must
not earn twice, and the table of known SYNs has to cross a restart with the counts.

| option | why not, or why |
| --- | --- |
| always wait 60 s | takes a third of a three-minute demo, and an audit across 200 restarts would see no holds |
| counts in the data folder | the kernel holds for up to 50 ms after the last write, and the disk may come back old or empty |
| maps pinned in bpffs | `ip netns exec` mounts a fresh `/sys`, which has none |
| take the maps from the dead agent's programs | chosen for kills: exact, and they keep counting meanwhile. Opening them needs `CAP_SYS_ADMIN` |
| a file in `/run`, named by the namespace's cookie | chosen for clean stops, which leave nothing in the kernel. It lives exactly as long as the kernel's clock |

The file is emptied while an agent runs. That tells "never ran here", which may mark at once, from "crashed, and someone
removed its devices", which waits. The wait is itself handed over, so a second restart doesn't shorten it.

In five audits of 200 faults, with the data folder wiped at each restart, the highest share at any of 44,000 holds was
1.82%. That is under 2% because requests are lost to the count at each restart. Shorter runs reached 1.95%.

## A missing file

No file meant "no agent has run here", so deleting it after a stop skipped the wait, and 2.03% were held. Always waiting
would cost every first start a minute. The trace has to be in the kernel, last as long as the namespace and affect no traffic, so the agent
gives loopback an alternative name. No file, with that name present, now means a minute's wait.

## No aiming

Reply holds single out one client. In 0.2.0 a quiet service that called a busy database was delayed on 33% of its requests.
Each client address now has a credit in the kernel, which earns a fiftieth of a hold for each request. In a toy model, this cost one point of recall after a day
(96% against 97%) and seven after 15 minutes; holds on calls, from the caller's own budget, are there to win some of that back.

## Two accounts for one container

In a fault run with containers (seed 213), a restarted agent held a request of a service whose lowered budget was long spent. It did so just when an empty account would first have allowed it. An account was named after a listener in the
kernel's plan. That is the published port until the agent has seen it translated, and the container's own socket afterwards, so one instance had two accounts and a restart could change between them. Accounts are now named after the catalog's listeners.
We found this by reading the code, and a packet test covers it.
