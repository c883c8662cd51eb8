# `status` gave an earlier revision, without a confirmed exemption

State: fixed

**Found by** a tester (a model).

**How it showed.** While the collectors were down, an exemption was confirmed and shown. When a follower then stopped, the same controller gave revision 1 and no budgets.

**Cause.** If it couldn't give the settings their copies again, `status` showed the head's in their place. Those are safe, but they lag while no version can be published, so "can't confirm" became "not set".

**Fix.** A controller remembers the newest settings that it has seen safe, and goes on showing those. If etcd has later ones that it can't confirm, `status` gives no revision, and says that the budgets are unknown. The page then offers no resume.

**A changed test.** `UnconfirmedChange.IsNotShownUntilItIsSafe` demanded the earlier revision from a controller that was alone. That controller can't tell its history from one in which the other two confirmed the change, so the test now demands no revision. It still forbids the unconfirmed budget. `IsNotShownOnceItsTermHasEnded` changed in the same way.

**Test.** `UnconfirmedChange.IsNotTakenBackOnceItHasBeenShown`.
