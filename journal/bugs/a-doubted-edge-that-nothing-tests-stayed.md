# A doubted edge that nothing could test stayed for good

State: fixed

**Found by** reading, while the edges of 0.6.0 were being put in doubt.

**Cause.** A doubted `depends` leaves after a day in which it could be tested, and only time with trials counted. But the mended rules ask for no trial on just the edges that were false.

**Fix.** Time also counts while the calls go on, the service is followed, and none of its requests has a way that holds could test.

**Test.** `DoubtedDependency.LeavesAfterADayOfCallsThatLeadToNoAnswer`.
