# Exported flows are stored twice before they are judged

## The problem

Exports [waited in a log of their own](exports-wait-on-disk.md), which had grown a tally, a copier, a keeper of copies and a file of undecided flows. It was a second replicated store, and a worse one.
A flow got into it only once its client and hosts were known, so [a lost disk took the others](bugs/exports-wait-in-memory.md). The thread that decoded also wrote it, so [a hung disk stopped the copy](bugs/hung-disk-stops-exports.md),
and the queue that rode out such stalls [hid an overload](bugs/overload-drops-exports-in-silence.md). The wrong assumption was that a flow must be understood before it can be kept.

## Options

Only the last was built. The others' numbers are computed, for 1,500 hosts and a delay of 90 s.

| option | why not |
| --- | --- |
| Store each host's flows at once under their span, and let every reader pair them | It needs the catalog before anything is safe. Ten rounds a second touch up to 18 spans of each host, which is up to 270,000 batches a second. A connection's meaning also depends on minutes of other spans, so the saved sums, which take each piece by itself, would be wrong |
| Store each exporter's flows by arrival, and let every reader pair them | To read one host's span, a detector would read 90 s of its whole router. Each query would do the pairing again |
| Store the raw messages | They take 30 bytes or more a record, and need their templates of that moment |
| **Store flows by arrival, in batches that are each due in one span. Read each back once, and store the hosts' pieces as before** | Chosen. No reader changes, and the pieces can be made again by any collector |

The flows go where a batch has its pulses, under a name that no host can have. So the batch format is unchanged, and 0.5.0's collectors take the second copies during an upgrade.

Because the batches are grouped by when they are due, the pairing needs no log of its own: it reads a span's flows just before its seal, and holds two spans.
It runs on a time of its own, so a lack of CPU, of a catalog or of a peer only makes it late. The exporters' progress is noted by arrival for that, or a lagging seal would trust a message whose flows it had not yet read.

## What we meant to delete, and kept

- **Retractions.** A late record, or a loss that shows only later, makes a complete span incomplete. Whoever pairs the flows, that has to be stored somewhere, and an empty piece is the smallest way.
- **Previews.** Without them a quiet exporter's records are hidden for up to 5 minutes, or else its spans are never complete. They now take a dozen lines.
- **The meter of clocks,** [for the sake of queries](bugs/coarse-connections-pass-for-a-pool.md).

So the saving is about 200 lines, where we had hoped for 2,500. About 1,900 went. But the flows' encoding takes 280, finding and finishing ended runs 400, and the readers of the old files 340, which can go once no upgrade starts from 0.5.0.

## Results

`bench exports --seed 1 --spans 6`: 3.7 million records a second from 1,500 exporters, on four cores of a machine whose load was about 45. All runs stored every record, in complete spans. Nothing was tuned, and nfcapd was not run.

| code | million records for each CPU second | bytes for each record, in each copy | peak MiB |
| --- | --- | --- | --- |
| 0.5.0, two runs | 1.88, 1.98 | 3.1 | 257, 264 |
| Stored first, one run | 1.72 | 12.4 | 743 |

We expected twice the bytes, and got four times. Both forms are kept for the whole retention, since the store expires whole minutes, though the first is of no use after a few minutes. Flows of unwatched hosts are stored too.
Expiring those batches early is the next step, and needs the ledger to count them apart. The memory is two spans of records, the 128 MiB of batches that are kept to spare reading them back, and what the allocator retains.

On real processes, two runs killed, stopped and emptied collectors in eight ways, in random order, among them both peers for 25 s and the taker for 40 s. Every connection that was sent while the taker ran was listed once.
A cluster of 0.5.0 was upgraded with 63 records waiting, once after a kill of all collectors and once in turn, and each was listed as 0.5.0 itself lists it. With the taker's files removed, its peer's copy gave all but the undecided one.

## Mistakes on the way

- A run that is judged again lacks the earlier parts of long connections. Each then looked late by its whole age, and retracted complete spans. The judge now begins as a restarted collector does, and with the delays as they had grown.
- A long lag without flows passed for a jump of the clock, and spoiled spans that were whole.
- A clock that was set back put a run's later flows behind its last note. It now begins another run.
- [A finisher's note claimed too much](bugs/finished-run-hides-later-batches.md).

## Toward twice nfcapd

No step allocates for each record. Decoding and pairing now have a thread each, and several assemblers could share the batches by host. A route's number in place of its addresses would halve the rows, and spare the assembler most of its look-ups.

## During an upgrade

An independent tester (a model) showed that a collector of 0.5.0 has no copy of its waiting exports once both its peers are upgraded, since they no longer keep copies of logs. Losing its disk then takes a delay's worth of records.
We kept no keeper for that hour. The upgrade takes the collectors that get exports first, which works because 0.5.0 stores the new batches. Where all of a site's collectors get exports, the last has that risk until its turn.
