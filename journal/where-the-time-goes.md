# Where the time goes at ten times Kestrel

## The question

The last run at this size [fell ever further behind](full-size.md) while its detectors' cores were idle, and the causes that we gave were guesses.
Which phase of a span is late, what do its machines do meanwhile, and why are the last ones last?
One machine can't make a tenth of this load in real time, and loopback hides the waits for the network, so this needs machines.
Three minutes without faults are the shortest run that reaches the third minute's load.
