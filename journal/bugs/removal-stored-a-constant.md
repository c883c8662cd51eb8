# A removal stored a constant for its evidence

State: fixed

**Found by** a review of the design (a model), by reading.

**How it showed.** Every removal by silence had the same tally, and an unconfirmed `depends` had none.

**Cause.** The record was made from the rule, and not from what was counted.

**Fix.** The tally is the number of silent spans that were recorded. An unconfirmed `depends` stores the weakest step of its retest, and stays for up to a day while that step is ahead.

**Cost.** None.

**Test.** `Removing.AVanishedCallIsStaleSoonAndGoesAfterADay`.
