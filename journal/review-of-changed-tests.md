# A review of the tests that the last fixes changed

A model that wrote none of them read each changed or deleted check. It ran nothing. Most were as strict as before, or stricter. These were weaker.

| check | what would pass | since |
| --- | --- | --- |
| The traffic tests' `ResendWatch` | A resend of a held reply, beside a stall of 0.25 ms. It doesn't ask whether the segment was held | Mended |
| The fault audits | Their load had a new real-time thread | Undone |
| `EveryRouteNeedsAToken…` | An unguarded POST on a path with a GET | Mended |
| `Depends.HasIntervalsThatHoldOnScenesAgainstThem` | Any width beside handshakes | It has a limit again, of 1.15 for 1.1 |
| The four old fuzzers | A crash that only a guided search reaches | Their limit of 10 s for an input is back. A guided search can fail by chance, so it runs only with `--explore` |
| `health` with a slow clock | A wrong `Mapper::LastHeard` | Mended by `Clients.AHostIsLastHeardAtItsSpansEndUntilItsLatenessIsUsual`, which fails if it gives the time of arrival |
| `RecoverFromALossWhileAnotherMemberCannotJoin` | A supervisor that doesn't report its etcd's end | Mended by `EtcdMembers.SayWhenTheirEtcdEndsAndRecoverFromALossMeanwhile`, which fails without that report |

It accepted the tutorial's move to the timed cores.
