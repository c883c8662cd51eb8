# Brief answers

## The problem

`diff` printed "0 changes" and then 11 lines of caveats, and a user who tried each question met some 30 terms. Three commands had a brief form of their own, and the rest had none.

## The decision

Every command prints through one function. It drops the tables and columns that are marked as details, and ends with the answer's own line of what is unknown. The page shows the same line, and opens it to the rest.
`diff` of equal versions now takes two lines and a blank one. A blast radius's table has lost the gain and the weakest step, which took six terms with them, and explains only the bases that its rows have. `--all` has everything, and JSON only gained fields.

Cutting to exactly one line was passed over. A warning says that this answer may be wrong, as when the map has stopped or a dry run's records have a gap, so warnings stay above that line.
The routine warning that shares assume an even spread became a note.

## Text in a spreadsheet

The CSV of edges puts an apostrophe before text that a spreadsheet would run or change, such as `=A1`, `-5` or `007`. Putting one before all text would break every CMDB's import, so `404` and names that look like dates are left as they are.
