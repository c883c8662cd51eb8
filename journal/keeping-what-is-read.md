# Collectors keep messages for 15 minutes, and the rest for the day

## The problem

A day at Kestrel's size took 12 to 13 TB, and more once slow tests asked for whole records. Three quarters of that were the times and names of messages, which only tests read, and detectors test ten minutes back at most.
Exported flows had the same shape: their [unjudged form](exports-are-stored-first.md) is read once, and was kept for the day.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Agents send messages in batches of their own, to a second log that expires early | Each commit takes two syncs. A piece has two lives, so seals, the ledger and restores must count them apart, and a missing batch no longer proves a loss. Old agents still need the other way |
| The collector splits each batch as it arrives | The same two syncs, and decoding on the way to the acknowledgement |
| Punch holes in the logs | Most batches are a few blocks long, the checksum covers the whole body, and the counts lie among the messages |
| Keep messages until a detector has read them | Only one copy is read, and collectors don't know of detectors. An outage of the detectors would fill the disks, which refuse records that can't be replaced |
| **Rewrite each minute's log later, with a smaller batch under each name** | Chosen. It reads each byte once more, and writes a quarter of them again |

## Why it stays right

- **Copies, the ledger and restores** know a batch by its piece and index. Those and the seal stay, so none of that code changed. Either form counts as a copy, and collectors need not agree on when to thin.
- **Checksums and the scrub.** A thinned batch is an ordinary one, made from bytes that have just passed their checksums. Its connections are copied as bytes, and never encoded again.
- **Crashes.** The draft is synced, the index is deleted and the folder synced, and then the draft is renamed. Either log can be opened by a scan. A test kills the disk at each of its calls in turn.
- **A batch that comes meanwhile, or a read that fails,** calls the rewrite off. A log with an unreadable stretch may still hold the only copy of something.
- **Backlogs.** The 15 minutes run from the log's last arrival, not from its spans. A detector that still meets a thinned span doesn't test it, counts it, and reads it for who called. Which spans those are depends on arrivals and not on coins.
- **Unjudged flows** go only when a note of their own run says that their hosts' pieces are stored. The batch stays, empty, for the ledger.
- **Evidence** is with the controllers, and `verify` reads no record.
- **What 0.5.0 stored** is in minutes from before the disk first ran this code, and those are never thinned. If the file that says so is lost, the line moves to the present, which only keeps more.

## Wrong guesses

- We took it that only `replay` reads messages after ten minutes. Detectors read a day back for who called, and that looks at messages in three places.
  Leads and counts of pooled connections are cleared from such sightings anyway. But a UDP flow with no reply is in doubt, so a thinned one keeps one reply. A test compares the sightings, the sums and the lines of a query for both forms.
- `recorded_until` of 0 looked like the way to say that nothing is listed, but it means that a UDP flow's beginning was missed. It is 1.
- We planned a new version of the batch format. A mark in the place of the notes does the same, and 0.5.0's collectors and commands take such batches during an upgrade.
- Emptying the unjudged batches would have done little for a modest exporter. At 200 records a second it made up to 180 batches a second, and about 100 bytes of each stay. Small parts now share one batch in each round.

## Results

The first figures are from single runs on an overloaded machine, so they are bytes and CPU time.

`bench pipeline --seed 7301 --services 400 --hosts 150 --rate 1e6 --seconds 180 --beforehand` simulates a tenth of Kestrel's traffic. These are single spans of its feed, in MB:

| span at | as sent | thinned | of that, connections | reply trials | the rest |
| --- | --- | --- | --- | --- | --- |
| 15 s | 39.1 | 13.3 | 9.9 | 3.1 | 0.3 |
| 95 s | 53.0 | 11.8 | 9.5 | 2.1 | 0.3 |
| 175 s | 46.6 | 11.7 | 9.2 | 2.1 | 0.3 |

What is kept no longer grows when tests ask for whole records. Thinning took 1.2 to 2.3 ns for each byte sent, without the disk's work, beside the 15 ns that a collector spends on a byte's way in.

On real processes, two agents and an exporter of 200 records a second reported to three collectors that kept messages for one minute. One minute's logs and indexes went from 1,235 to 339 kB.
`flows query --all` gave the same 20,807 lines before, afterwards, and after one collector's disk was replaced and another was killed.

At Kestrel's size, `bench pipeline --seed 21 --cores 12 --seconds 45 --beforehand` ran alternately for 8af1098f and 8deaf468, on a 32-core machine that ran nothing else. It has 2.3 million connections a second.
The second commit also syncs as soon as the disk is free, where the first paused for 15 ms, and reads from the least busy holder. No log is thinned in so short a run, so the disk for a day is computed from the thinned sizes of its batches.

| | 8af1098f | 8deaf468 |
| --- | --- | --- |
| TB for a day | 12.6 | 4.25 |
| Median acknowledgement, ms | 30, 25, 25 | 10, 8, 9 |
| Slowest 1%, ms | 1,223, 319, 113 | 411, 146, 165 |
| Collectors' cores | 2.16, 1.81, 1.84 | 2.10, 2.01, 2.03 |
| All cores | 8.3, 8.0, 8.4 | 8.5, 8.3, 8.5 |
| Longest lag of the detectors, s | 7.6, 7.6, 7.7 | 7.5, 7.5, 7.7 |

Recall was 48% in all six, with no false claim and every record read back. The targets were 3 TB and 20 ms, and both are missed.
We expected the pause to set the tail, as it does for collectors alone. Here it set the median, and the tails overlap. Our guess is that collectors wait for a core while the detectors analyse a span.

## Down to 3 TB

Connections took 4 bytes at each end, so 2.3 million a second took 3.2 TB a day in two copies, whatever else went. All but the last row are computed from the shares above.

| option | TB a day | verdict |
| --- | --- | --- |
| Drop the reply trials' names, which no query prints | 3.9 | Not enough |
| And code connections at their entropy, of 3.2 bytes | 3.4 | Not enough, and every column would be coded again |
| Round starts and durations to 0.1 ms | 2.7 | A short connection's duration is what someone would look up |
| **Drop the names, and round only starts, down to the millisecond** | 2.9 | Chosen. Two hosts' clocks differ by more than that, and exporters give no more |

So **a query of records over 15 minutes old now prints other starts than it did,** and the promise says so. A longer `message_retention_minutes` keeps them.

These are the mean of three spans of one site of Kestrel, from `bench pipeline --seed 7301 --sites 1 --services 1333 --hosts 500 --rate 3.3e6 --seconds 45 --beforehand`:

| | as sent | thinned before | thinned now |
| --- | --- | --- | --- |
| MB | 130.8 | 41.7 | 27.7 |
| Bytes for a connection | 3.98 | 3.98 | 2.81 |
| Bytes for a reply trial | 9.4 | 9.4 | 4.3 |
| ns to thin a byte | | 1.4 | 1.6 |

That run's day went from 1.34 to 0.92 TB, and the same ratio takes Kestrel's 4.25 to 2.9.

The first version took 2.7 ns a byte. It now copies the columns that don't change as bits, skips the messages without decoding them, and reads columns through a copy of the reader that stays in registers.

Multiples of 1,000 cost as many bits as any number, so a column can now have a unit. It stands where a width of 127 would, which 0.5.0 refuses with an error. A mark in the notes would have let 0.5.0 print wrong times. Its collectors still store and sum such batches.

## Under faults

`ripplemesh faults --message-minutes 1` thins during the run. The checker takes a batch's rounded form only once its messages have had their time, and counts the thinned copies. A log is first thinned after two or three minutes, so the short runs of the test suite meet none.

With `--seconds 300 --seed 11`, all 63,420 acknowledged records came through 33 faults, and 5,328 of their batches' copies were thinned. **That run broke the promise of recovery**, as nodes kept missing each other's deadlines.
The machine's host was taking a third of its CPU. Two runs with `--upgrade-from` failed alike in that hour while every collector was still 0.5.0's, so we blame the machine.
A later run, with `--seconds 240 --seed 11` on five such cores, kept every promise, with 90,280 records and 8,974 thinned copies. But it got through only 21 faults, so both should be repeated on a quiet machine.
On one, `--seconds 100 --seed 7 --upgrade-from` 0.5.0 kept every promise through 99 faults, in one run.
