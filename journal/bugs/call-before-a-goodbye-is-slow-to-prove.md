# A call between an answer and a goodbye is slow to prove

State: open

**Found by** running an earlier tester's scene again, after connections had stopped lending their proofs.

**How it showed.** A mail server answers, and then writes to an archive, while its client says QUIT and closes. The call was only seen after 100 s in four runs of four. Without that change it was proved in two of two. No claim was false.

**Cause.** It was not found. The QUIT comes just before the call, so the test of the requests gains little from each hold. The service used to get long holds to show its answers, and no longer does, since no hold could show them. With those holds back, one run of three proved the call, which settles nothing.
In one more run of each, side by side, 0.5.0 took 83 s and the new rules over 100 s. With no goodbye they took 40 s.

**Test.** None yet.
