# A goodbye to a closed connection passed for an answer

State: fixed

**Found by** an independent tester of the map's claims (a model).

**How it showed.** A mail server accepted a message, wrote it to an archive, and then answered the QUIT of a client that had long closed. The map said that it waits for the archive.

**Cause.** The agent took a server's message for a goodbye only if the client had sent nothing since the last.

**Fix.** No message that follows the client's FIN is an answer.

**Cost.** A client that closes its sending side and then reads proves no wait. An agent of 0.4.0 has the fault until it is upgraded.

**Test.** `PacketTest.AMessageToAClientThatHasClosedIsNoAnswer`.
