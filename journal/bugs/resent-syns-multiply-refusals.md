# With flow records, each resent SYN was another refusal
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** Two connections a second went to a port whose firewall dropped them, and `health` showed 8 refusals a second.

**Cause.** An exporter cuts an attempt that outlasts its timeout into several records, and only those that overlapped were merged.

**Fix.** A record has no TCP sequence number, so `Attempts` goes by rhythm. SYNs from one port go on with an attempt if no reset has ended it, and their pause fits the doubling of a resend timer. `health` now shows 2.0.

**What failed.** The first bounds let a pause be half of what doubling gives. A port that was used every 30 s, for 19 s of resends each time, then gave two refusals for three.

**Cost.** A client that asks an unanswering server from one fixed port every 1 to 4 s gives the records of resends, and some of its attempts are merged. An attempt that outlasts a collector's restart, or loses a record, is still counted more than once. It keeps up to a million attempts and as many resets in memory.

**Tests.** `Refusing.ResentSynsAreOneAttempt` and `SoAreThePartsThatAnActiveTimeoutCutsThemInto`, which we saw fail before the fix. The two after them show that new attempts still count.
