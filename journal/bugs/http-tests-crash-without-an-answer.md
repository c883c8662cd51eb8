# Tests of HTTP servers crashed when a request got no answer

State: fixed

**Found by** a tester (a model), who saw the API's unit test crash once on an overloaded machine. It left no trace, and was not repeated.

**Cause,** by reading. Three test files read the status or body of a result that is null when the client times out. The programs themselves check theirs.

**Fix.** `AnswerIn` fails the test with the client's error instead.

**Test.** None, as only tests changed.

**Cost.** None.
