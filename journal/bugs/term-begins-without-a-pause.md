# A term could begin without a confirmed pause or exemption

State: fixed

**Found by** the controllers' author (a model), and listed as a limit of 0.4.0. If one copy was lost while the others were out of reach, experiments ran until one came back.

**Cause.** An empty replica's promise counted as the word of one that had seen nothing.

**Fix.** A term that begins with too few disks and an absent replica marks its settings `in_doubt`. Nothing is held until every replica has compared its own settings with those, or an operator resumes. A replica that has a change which they lack adds a pause.

**What remains.** A disk that was put back to an earlier state looks like one that is a version behind, as one often is when the leader dies. To doubt those too would stop holds in an ordinary failover. So that case still rests on the collectors' copy, which [a pause now gets too](pause-lapses-on-an-old-disk.md).

**Cost.** With one controller empty and another away, holds stop.

**Test.** `OneEmptyAndOneAway.*`.
