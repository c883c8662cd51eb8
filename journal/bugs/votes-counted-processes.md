# Votes and quorums counted processes, not machines

State: fixed

**Found by** an independent tester of the core (a model), in four cases.

| layout and fault | what happened |
| --- | --- |
| A machine with two of four collectors boots with its clock two days ahead | All four deleted every log: 0 of 505 records left |
| That machine fails | The site stayed paused for good, though it took records |
| A controller leads with its clock two days ahead | Its first round forgot all 4 outside clients, and the perimeter shut them out |
| A leader and a detector share a machine that is 15 minutes fast | The sound detector was "corrected" into the future: 0 of 1,100 records analysed |

**Cause.** Five places counted in five ways, and only the placing of copies knew of machines. The leader's first round also ran before any other clock had been heard.

**Fix.** `NumberMachines` is the one way to count. Expiry, the site's pause, the detector's reach, `flows query` and the leader's time all use it. The leader's vote takes in the collectors, whose clocks it already had
and which are always on two machines, and its first round waits until they have been asked. A tie goes to the earlier time, as only a later one destroys anything.

We weighed making a leader that hears no other machine wait. It would then publish no change of settings while the collectors are down, so it counts on from the map's own time instead. The head's time of writing
looked like the thing to count from, but the wrong leader stamps it on taking over. The newest saved span and the time of publishing have both been through a vote.

**Tests.** `Places.*`, `SharedClock.*`, `WrongLeader.*`, `SiteHealth.PausesIfTheWorkingCollectorsShareAMachine`. All four cases pass.

**Cost.** A takeover waits up to 1 s for a silent collector. A version that is published while no other machine is in reach may be dated early. A catalog's time of applying is still one controller's clock.
