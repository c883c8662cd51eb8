# What the kernel can witness of a wait

Its rules on sleeps, naps and watchdogs, with assumptions 8 to 10, have since given way to [one rule on timers](timers-and-lateness.md). The figures here are from before that.

## The problem

A hold lasts under 3 ms. If 10 ms of work follow a reply, a held reply makes the answer later whether the answer needs the reply or only queues behind that work.
A study on eight runtimes found that a true link from the reply to the answer doesn't settle it: lateness with true links was fooled by 16 of 26 scenes with no wait.
So something else must show that the answer would not have left without the reply. That is the witness `kReleased`. The argument was written before the rules were scored, and mended after an independent review (below).

## What `kReleased` says

**Had this reply come later, and everything else as it did, the answer would not have left when it did, nor within the next few milliseconds.**

It doesn't say why, as `waits` doesn't. The code may need the reply, the answer may need the thread that is blocked on it, or a loop may sleep until the reply or a far tick wakes it.
It says nothing of one coin: a released mark always resumes late. So the witness carries the argument, and the coin checks the parts that are shorter than a hold.

The way from a reply to the answer is a chain of **steps**. Each leads from one reply to the next send, which is a later call or the answer. A later call's reply can't come before its call. Each
step needs one of three grounds. The chain must also end at the answer of the request that the call was made for.

### 1. Alone

Every thread of the process slept when the reply came, and the reply woke one. From then until the send, nothing else came in: no wake-up from outside, no other message, no accepted connection, no handshake's end,
no signal, no child's end, and no pipe that another process wrote. No deadline that stood when the reply came, of any thread's sleep or of a timerfd, lies before the send or within 5 ms after it.

*Argument.* A sleeping process does nothing until an input or a timer wakes it. Without the reply it would have slept past the send. Timers that it set after the reply are the reply's work. So is a reply that comes before the process sleeps again, if this work made the call.
This needs no links, and holds for any runtime. It is rare in a busy process.

### 2. Handed on

The reply woke its reader, and a chain of wake-ups leads from there to the sender. Each thread of that chain had slept since before the reply came, with no deadline before the send or within 5 ms after it. Each one then either

- passed the work on within 1.5 ms, or
- had slept **inside the request's job**, and has not gone back to that sleep or to its idle place since.

And no thread worked for the same request under another input, from the reply's arrival until the send.

*Argument.* Each thread was asleep, and only the one before it woke it. So without the reply, none of them would have run. What remains is that one of them, once awake, found a job that something else had released, and that needed no wake-up only because the thread was awake.
A brief run leaves 1.5 ms for that, which is less than a hold, so marks show it. A thread inside a job takes no other job from a queue. It may still look at another result of its own request, which the last condition excludes.

A thread is inside a job if it sleeps on the socket of its own call. It also is if it already works for this request, and sleeps more than 128 bytes deeper in its stack than it ever idles, at a place where no request has found it.
A poll of several files counts only for the request's reader, at a place where no request has found it. No sleep of Go's threads counts.

### 3. In program order

One thread or goroutine read the request, made the call, slept on that call's socket alone until the reply came, and sent the answer. Meanwhile it never idled, and never read another request.
A reply may come before its caller sleeps. It counts if it is read within 1.5 ms, and the last caller that had to wait on that socket blocked.

*Argument.* It can't answer while it is blocked. Other threads may work for the request meanwhile, as for a call that nobody awaits.
What remains is that another thread would have sent the answer in its place. So no deadline that the request had another thread take may lie before the send, or within 5 ms after it. Nor may the sleep's own.

Both this ground and a long run inside a job lapse for 10 s whenever any request of the process is answered by another thread than the reader that had blocked for it.

### Sleeps that absorb a delay

A ground shows that a late reply makes the next send late, until some timeout ends the wait. What follows may absorb that delay, so both of these must hold as well:

- **The work never rested** between the reply and the answer. A rest is any sleep of over 0.3 ms, but for a lock's short timed wait, a later call's reply, or a nap that passes delays on.
  A nap that pads an answer to a fixed time is shorter when its reply is later. So each pair of naps at one place whose replies differ by 2 ms votes, and a place is trusted once such votes are clearly outnumbered.
- **If a later call follows,** it may join a job that had begun before. So no timeout could have ended the wait until 5 ms after the answer. Those are the deadlines of the threads that the reply woke, the timerfds, and the request's watchdogs. In Go it is the first deadline of the whole process.

With so distant a timeout, program order needs no ground for the later steps.

## What it assumes

1. **A blocked handler's answer is its own to send.** A handler may block on a needless call, and then flush a queue of answers that any thread would flush. If the other thread is set off by a reply, and never once gets to the queue first, the needless call looks awaited.
2. **A rival is linked to its request.** A handler may wait for any of several results, work for long on a needless one, and then find the needed one. That is caught only if the needed work is linked to the same request. A committer with its own tick is not, and under load Java's `HttpClient` mislinks some calls.
3. **A thread that sleeps deeper than it idles is inside a job.** A pool with two idle places, over 128 bytes apart, breaks that at the one where no request has yet found the thread.
4. **Inputs come by system calls that are seen.** Not seen are sockets in `io_uring`, memory shared with another process, files that are polled, and a readiness that is never read, such as a hang-up. One of those would have to come during the reply's work, and be noticed without a sleep.
5. **A short timeout is a short wait.** Go's deadline on one socket can't be told from its other timers. With no later sleep, one under 3 ms shows in the marks, and a longer one is a real wait that ends early.
6. **In Go, `nanosleep` is the runtime's.** A thread that does so for a third of its sleeps and has never used a socket is taken for the monitor thread, and passed over.
7. **The reply's wake-up is the one within 0.3 ms of its arrival.** Another may fall there by chance, but not again and again.

8. **A timeout is a deadline of the waiting threads, or one that the request was seen to set.** A watchdog that already sleeps for an earlier request hides this one's.
9. **Naps at one place are of one kind.** An event loop has only one place, and padding to a random time looks like a nap of random length.
10. **A later call that absorbs a delay does so in the process that has the timeout.** If it is a caller's, no row shows both.

`kLinked` and `closed` assume much more, and prove nothing alone. `kIgnored` is exact but for the link from the call to its request.

## What each rule gains

The lab in `tests/threads` recorded 145 true cells and 35 false ones on 21 runtimes. Two rules came later, and bring the first row to 63.1 and 52.2, with none wrong. That a later call may absorb a delay costs Go's earlier calls a fifth to over half of their releases, since that service has a tick every 100 ms.
That no rest is allowed costs threads in Python about a tenth, and naps much of a cell's 100 requests, in which they must first be learned. The machine's load was over twice its cores. The same events were then linked with one rule left out at a time.
"Released" is the mean over the true cells, for a request's last call and for the one before it. Cells with two parallel calls can reach only half.

| Left out | Released, % | Wrongly released, of 4,691 | Scenes with over 5% wrong |
| --- | --- | --- | --- |
| nothing | 66.3; 57.5 | 0 | 0 |
| the ground "alone" | 58.5; 50.8 | 0 | 0 |
| program order | 58.5; 46.4 | 0 | 0 |
| brief runs | 64.9; 56.3 | 0 | 0 |
| long runs inside a job | 65.1; 56.4 | 0 | 0 |
| passing over Go's monitor | 65.3; 56.2 | 0 | 0 |
| a socket's history, for a reply that comes before the sleep | 64.8; 56.1 | 0 | 0 |
| the same for "alone" | 66.4; 57.2 | 0 | 0 |
| that timers and other inputs end "alone" | 68.3; 59.6 | 579 | 16 |
| rivals within the request | 67.3; 58.6 | 141 | 2 |
| sleeps that absorb a delay | 66.8; 57.9 | 27 | 1 |
| the limit of 1.5 ms | 68.5; 59.6 | 13 | 1 |
| distrust after a job is taken over | 66.3; 57.5 | 9 | 0 |
| the stack pointer, for sleeps on a futex | 66.2; 57.8 | 3 | 0 |
| watchdogs | 66.5; 57.7 | 0 | 0 |

The grounds overlap, so a small loss in the mean can be most of one runtime's witnesses. The rule for a quick reply under "alone" gains almost nothing here, since the lab's callees are slower than a sleep. It is meant for a cache on the caller's own CPUs, and that gain was not measured by itself.
Watchdogs are also covered in the lab by rivals and by distrust, and only a unit test needs them. None of 13,382 background and unawaited calls in the true cells was released. Nine releases named the wrong request, eight of them in a consumer that was seldom idle.

Consumers of real queues, at 12 messages a second with two calls and 5 ms of work, had 92% of their last calls released with `pika` and with Redis's `BLPOP`, and 57% with RabbitMQ's Java client. That was one run of a script that is not kept.

## The hooks

| Option | Verdict |
| --- | --- |
| `sock_send_length` and `sock_recv_length` | Rejected by reading. Linux 6.1 lacks them, they miss pipes, connects and accepts, and a send is reported only after its receiver may have run |
| `fentry` on the protocols' functions | Rejected by reading. It takes over a dozen functions whose names change, and a function takes at most 38 programs, so a lab of many agents on one kernel would fail |
| **`sys_enter` and `sys_exit`,** with `sched_switch`, `sched_waking`, `sched_wakeup_new` and `hrtimer_start` | Chosen: one program for every kernel. It misses `io_uring`, which was therefore not tried |

The price is paid by other tasks. In six runs on an idle virtual machine, `getppid` took 212 to 253 ns bare, 419 to 506 ns while another process was followed, and 580 to 657 ns when followed.
A TCP round trip between two threads took 18 to 22 µs, 19 to 24 µs, and 27 to 29 µs. We had guessed 50 ns for other tasks. The check that skips them is one load from a table, so the rest is presumably the kernel's dispatch.
Linux 6.1 follows a request rightly under emulation, where times mean nothing.

An arrival needs no hook: `tcp_mstamp` is the last packet's time, if it is taken [before the read](bugs/hooks-misread-older-kernels.md). The clock's tick passes `hrtimer_start` too, which shows threads that spin.

## What failed

- **Program order for a handler that parks on a futex.** It may wait for any of several results. Rivals now count there, which took Java's `HttpClient.send` from 53% to 17% beside an unawaited call.
- **256 bytes as the depth of a job.** Python 3.11 runs its frames without C's stack, and its `sleep` lies 240 bytes below its pool. With 128, and with the place of a sleep that began before the following, gunicorn's naps went from 33% to 100%.
- **One request for each turn of a connection.** A gRPC server with six requests open had 1 to 3% released, and 53% once each send answered the request that it is linked to.
- **Trusting the order of replies on a shared connection.** Python's gRPC client gave 13 of 900 calls to the wrong request, because any waiting handler reads for all. A reply that overlapped others and woke another handler is now unknown.
  Giving the reply to the handler that it wakes would mend recall, but the request would then be chosen after the coin. It was not built.
- **Any reply without a request as a delivery.** That made consumers of background loops. A consumer must now wait for its queue an eighth of the time.
- **The first argument for program order,** which an independent review broke on ordinary code: [a later sleep absorbs a timeout](bugs/witness-trusted-a-sleep-that-a-timeout-ends.md).

Two ways to more recall were not built. A JVM's periodic thread spoils "alone" for about half of all runs of 20 ms, but can't be told from a timer wheel. And a tick could show that Go's handler ran just after the reply, for about a third of replies.
