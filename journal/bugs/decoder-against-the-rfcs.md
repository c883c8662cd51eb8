# The decoder differed from RFC 7011 and RFC 3954 in eight ways
State: fixed

**Found by** an independent tester of the clients (a model), who read it against both.

| rule | what happened | fix |
| --- | --- | --- |
| Withdrawal of all templates | Ignored: 196 reversed calls in complete spans | Obeyed, for data and options templates apart |
| A TCP session's templates end with it | A new connection from the same port used them: 199 reversed calls | The receiver marks a connection's first message |
| Withdrawals over UDP are ignored | Obeyed, so records were lost until the next template | Ignored. A file counts as a stream |
| A v9 stream is an address and a source ID | With templates from another port, nothing was kept | See below |
| An element may come twice | 1 in 100 and then 1 in 1 counted as unsampled | A repeated rate or algorithm makes the sampling unknown |
| Padding may be any bytes | 4 bytes of 0xff spoiled every span | See below |
| Ignored packets are counted by domain | Two unmoving counts looked like new drops | Element 149 is part of the counter's key |
| A malformed message is discarded | Its first records were kept | It gives no flows, and its sets' lengths are checked before any is read |

Two rules are followed only as far as is safe. Ignoring a v9 sender's port would bring back an older bug, in which two processes at one address read each other's templates. So a port with no templates borrows another's only for a message that is next in that one's sequence.
And what is left of a set whose template doesn't fit looks like padding, which is the only sign of a lost change of template. So over 3 bytes that aren't zero count as padding only if they are one filler and align the set to 8 bytes.

Of other elements that come twice, such as a tunnel's addresses, the last is read. All 16 real captures give the same number of records as before.

**Tests.** `Decoding.WithdrawalsCountOverTcpOnly` and the five after it, and `Files.ATcpStreamIsPutInOrderAndItsTemplatesEndWithIt`.

**Cost.** A chain of selectors that each take everything counts as sampled.
