# One port scan left a site's collectors dying for memory

State: fixed

**Found by** a tester (a model).

**How it showed.** A host tried 1,000 ports at 3,600 addresses. When that block of eight minutes ended, both collectors passed their 1 GiB, and did so again after every start.

**Cause.** A collector sums each block's routes in memory, on the assumption that a day has few. But traffic decides how many there are, and the missing file was the first thing that a start tried again.

**Options.**

| option | verdict |
| --- | --- |
| Leave out refused attempts | It mends the scan, but not a server with millions of clients. Dry runs read refused rows too |
| Fold clients into ranges, and mark the sum | Every reader would need a rule for a folded row, and a dry run could no longer name whom it cuts |
| **Keep the sum exact, and never hold it whole** | Files are only a cache, and sums add up in any order. So a file can leave a sum out, and an answer can come in parts |

**Fix.** A sum grows in one place, which weighs it. Beyond 65,536 rows for one host, or a million in all, a question sends what it has and starts again, and a file gives that host up. A question then reads the host's shorter files, or its batches. It also stops when its client has left.
The files are now `*.sums2`. Those of the first version are still read, and a heavy sum in them is passed over without being decoded.

**Cost.** A question about a period with a scan reads that host's batches. The command line still holds all routes while it discovers a catalog.

**Tests.** `Summing.AScanIsLeftOutOfLongFilesAndStillAnsweredExactly`, `ManyHostsTogetherKeepToTheLimit` and `AHeavySumInAFileOfTheFirstVersionIsNeverDecoded`.
