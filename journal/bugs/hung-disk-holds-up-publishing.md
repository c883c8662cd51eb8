# A controller's hung disk held up publishing

State: fixed

**Found by** a review of the documented limits (a model), and then shown on real processes.

**How it showed.** With the leader's file system frozen, a change of the catalog took 12.5 s to be published, against 0.6 s. That was one of eight changes during a freeze.

**Cause.** By reading: whoever fetched a blob from another controller first wrote its own copy, and waited for that. An agreement also waited for the own disk with no deadline, if another controller was down.

**Fix.** That copy is written in the background, and not at all while the disk is busy. Agreements and writes have deadlines. In one more run, on a crowded machine, the longest of eight changes during a freeze took 5.2 s, and those before any freeze took 7 and 8 s.

**Reads.** They had no deadline, so if they hung too, publishing could wait 10 s and a command 20 s. We had thought that a deadline short enough to help would take a slow disk for a hung one. But it need not judge the disk.
A member now reads in another thread, and after 0.25 s also asks the others. If they lack the file, it waits for its own disk as before. While one read is late, later ones go to the others first, so a hung disk keeps few threads and costs the 0.25 s once.

**Cost.** A thread for each read by a member.

**Tests.** `HungDisk.*`. `NorDoesItIfReadsHangToo` replaces the expected failure.
