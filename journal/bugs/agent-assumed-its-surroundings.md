# Three things that the agent took for granted

State: fixed

**Found by** reading the code, in a review by a model.

| assumption | what broke it | fix | test |
| --- | --- | --- | --- |
| The process's monotonic clock is the kernel's | In a time namespace that is a minute ahead, a lease outlasts a killed agent by that minute | Each probe's kernel time must lie between two of the process's own readings, or the agent exits and says why | `AgentProcessTest.SaysWhyItCannotStart` |
| A host has at most 4,096 addresses | With 4,200, as with one for each Kubernetes service, the table filled and the agent exited with a bare system error | The limit is 65,536, and the error names it | `PacketTest.AHostMayHaveThousandsOfAddresses` |
| An account's sockets stay one service's | When the catalog split a service, one half kept all the earnings and the other forgot the holds | Both keep the holds, and neither the earnings | `PacketTest.NeitherHalfOfASplitInstanceInheritsItsEarningsAndBothKeepItsHolds` |

**Cost.** The larger table takes 1 MiB. After a split, both services must earn again before they are held.
