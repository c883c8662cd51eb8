# The hooks misread a reply's arrival on Linux 6.1, and four rarer cases on any kernel

State: fixed

**Found by** a review of what the code assumes of other systems (a model), from reading alone. All five were then shown on an emulated 6.1.

| What was wrong | Cause | Fix |
| --- | --- | --- |
| A reply that lay unread for 500 ms seemed to have come as it was read | Up to about Linux 6.18 each read sets `tcp_mstamp`, and on any kernel each send does | The stamp is taken as a read or a send begins, or as the reader is woken, and stands until more bytes come |
| A reply read by `recvmmsg` had the wrong name | The read's result was taken for bytes on the wire | The name is the sequence number from before the read. That should mend kernel TLS too, which was not run |
| A server that listens with a backlog of 0 passed for a client | The backlog told the two apart | The interface that the kernel notes in an accepted socket does |
| `dup2` and a client's `shutdown` closed nothing | Only `close` did | Both do, unless the client only stops sending |
| Only the first period of a repeating signal was seen | Timers were known by the system call that set them | They are known by their place in the kernel's structures |

**The option that lost.** The tracepoint `tcp_rcv_space_adjust` fires just before the stamp is lost, but it runs for every reader on the host, and doesn't cover sends.

**Cost.** Each read of a followed process looks its socket up twice. The hooks keep a table of 8,192 sockets.

**What is left.** A delayed acknowledgement sets the stamp too, so a reply that lies unread for over 40 ms can seem that much younger. Only the first datagram of a batch has a row, which loses proofs and makes none false.

**Tests.** `CheckHooks`, which `old_kernel_system` runs on 6.1, and `WitnessesTest.test_the_hooks_on_this_kernel`.
