# Clients with no token made the API refuse every large answer

State: fixed

**Found by** an independent tester of exports and the API (a model), on 0.4.0. 1,200 connections asked for the page's script and did not read it.

**Cause.** Each got its own copy, which was charged to the one allowance for unsent answers.

**Fix.** Public files are sent from their one copy, and cost nothing. One address may use only a quarter of the allowance, which now also covers long questions.

**Test.** `OneThread.UnreadPublicFilesKeepNoLargeAnswerFromOthers` and `Allowance.OneClientCannotUseItUp`.
