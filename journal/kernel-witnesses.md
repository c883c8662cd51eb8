# What the kernel can witness of a wait

## The problem

A hold lasts under 3 ms. If 10 ms of work follow a reply, a held reply makes the answer later whether the answer needs the reply or only queues behind that work.
A study on eight runtimes found that a true link from the reply to the answer doesn't settle it: lateness with true links was fooled by 16 of 26 scenes with no wait.
So something else must show that the answer would not have left without the reply. That is the witness `kReleased`. The argument was written before the rules were scored, and mended after an independent review (below).

## What `kReleased` says

**Had this reply come later, and everything else as it did, the answer would not have left when it did, nor within the next few milliseconds.**

It doesn't say why, as `waits` doesn't. The code may need the reply, the answer may need the thread that is blocked on it, or a loop may sleep until the reply or a far tick wakes it.
It says nothing of one coin: a released mark always resumes late. So the witness carries the argument, and the coin checks the parts that are shorter than a hold.

The way from a reply to the answer is a chain of **steps**. Each leads from one reply to the next send, which is a later call or the answer. A later call's reply can't come before its call, so it is enough
that each step has one of three grounds. The chain must also end at the answer of the request that the call was made for.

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

A ground shows that a late reply makes the next send late, until some timeout ends the wait. A later sleep can absorb that much, if it lasts until a fixed time or until a parallel call ends.
So one of these must hold as well:

- At no step from the reply to the answer did the work sleep, except for a lock or for the next reply.
- No timeout could have ended the wait until 5 ms after the answer. For a thread that blocks on a socket, that is its own deadline and the request's watchdogs. Otherwise it is the first deadline of the whole process.

In the second case, program order needs no ground for the later steps. A delay that is shorter than the later sleep may then not show, but a callee that hangs does.

## What it assumes

1. **A blocked handler's answer is its own to send.** A handler may block on a needless call, and then flush a queue of answers that any thread would flush. If the other thread is set off by a reply, and never once gets to the queue first, the needless call looks awaited.
2. **A rival is linked to its request.** A handler may wait for any of several results, work for long on a needless one, and then find the needed one. That is caught only if the needed work is linked to the same request. A committer with its own tick is not, and under load Java's `HttpClient` mislinks some calls.
3. **A thread that sleeps deeper than it idles is inside a job.** A pool with two idle places, over 128 bytes apart, breaks that at the one where no request has yet found the thread.
4. **Inputs come by system calls that are seen.** Not seen are sockets in `io_uring`, memory shared with another process, files that are polled, and a readiness that is never read, such as a hang-up. One of those would have to come during the reply's work, and be noticed without a sleep.
5. **A short timeout is a short wait.** Go's deadline on one socket can't be told from its other timers. With no later sleep, one under 3 ms shows in the marks, and a longer one is a real wait that ends early.
6. **In Go, `nanosleep` is the runtime's.** A thread that does so for a third of its sleeps and has never used a socket is taken for the monitor thread, and passed over.
7. **The reply's wake-up is the one within 0.3 ms of its arrival.** Another may fall there by chance, but not again and again.

`kLinked` and `closed` assume much more, and prove nothing alone. `kIgnored` is exact but for the link from the call to its request.
