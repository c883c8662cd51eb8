# One damaged copy of a server's reply trials hid the sound one

State: fixed

**Found by** a reviewer of the design (a model), by reading.

**Cause.** The detector chose one collector's copy before it decoded any, and a failure gave an empty list.

**Fix.** A failure gives no list, and the next copy is tried.
The reviewer also guessed that the client's span still counts as complete if no copy is sound. It does, and that is left so. A piece's trials are left out all together, whatever their coins, which costs power and biases no test. A collector that can't read a piece already left it to its peer, and tried again at the next request.

**Test.** `Reading.DamagedReplyTrialsGiveWayToAnotherCollectorsCopy`.
