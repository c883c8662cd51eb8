# The Kubernetes test's proofs can take more than its five minutes

State: open

**Found by** `kubernetes_system`, whose proofs once took 240 of their 300 s.

**Cause.** Holds begin about 40 s after the install. The estate's connections carry about 20 requests and mostly end within their opening second, so a service with 2,400 requests a minute gets about a dozen holds.
About half of those are on replies. A proof needs several clean ones, and a busy machine blurs them. A hold that overruns also rests its node for 30 s.
[The rule for steady clients](steady-client-leaves-answers-unshown.md) plays no part.

| labs on five cores | the machine's load | seconds until every call was proved |
| --- | --- | --- |
| one, at c2f3782e | about 130 to 170 | 128, 141, 147 |
| one, and for a part of the run two | about 100 to 300 | 158, 179 |
| two | up to 400 | 139, 223, 247, 257, 260, and twice over 300 |
| three, for a part of the run | about 400 | over 300 |

**Not tried.** Giving unproved calls the replies' share might double their holds. A `longest_request` under 100 ms in the estate would earn far more, but would make the test easier.
