# CSV answers lost suspects and warnings

State: fixed

**Found by** an independent tester of perimeters (a model). `blast-radius --format csv` was a header with no rows though web was a suspect, and `perimeter` never said `NOT GUARDED`.

**Cause.** Both are in a report's summary, and the CSV path printed only the tables and the gaps.

**Fix.** The summary goes to stderr with the gaps. More rows or sections would have broken programs that read the CSV. The HTTP API's CSV holds only tables, as its description says.

**Test.** `test_csv_keeps_suspects_and_warnings_on_stderr` in `tests/operator/commands_test.py`.
