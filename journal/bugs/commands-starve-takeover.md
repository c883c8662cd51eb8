# Settings commands kept a new leader from taking over

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** With three sites 10 ms apart, a script set one budget after another while the leader was killed. Publishing came back after up to 16 s and six elections, against the usual 3 s. Nothing was lost or wrong.

**Cause.** A takeover read the settings once, and needed them unchanged when it moved the head. But any controller changes them, with or without a leader. The new leader then stepped down, and nobody could try until its lease had run out.

**Fix.** It reads and joins the settings again, up to 100 times, for as long as the claim is its own and the head has not moved.

**Test.** `Succession.SettingsThatChangeDuringATakeoverAreKeptAndDoNotEndIt`.

**Cost.** None without such a race.
