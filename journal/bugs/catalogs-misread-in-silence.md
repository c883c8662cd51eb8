# Catalogs were misread in silence

State: fixed

**Found by** an independent tester of the inputs (a model). Each case exited with 0.

| what was written | what was read | cause |
| --- | --- | --- |
| `25 587`, as the guide says | port 25587 | A space was also taken to group thousands, and no-break spaces had been made plain before ports were parsed |
| One open quote, in CSV or YAML | The rest of the file as one label | libcsv ran without its strict flags. yaml-cpp accepts an open quote if white space ends the file |
| A column `#tags` | labels | Titles were compared without their punctuation |
| `catalog show --format csv` | Lost tags, a Cyrillic key read as the column `label`, one instance's port on all | Nothing checked that rows can say it |

**Fix.** A no-break space between digits is kept, so a spreadsheet's `11 211` is one port and a typed `25 587` is two. What people could mean either way (`22,443`, `8 443`) is refused. A row with a stray quote
is still read if no cell can have swallowed another, so `5" disk` works as before. YAML is checked without its last white space. CSV output is read back, and refused unless it says the same.

Looking for the same mistake found that `8,001 8,002` gave ports 8, 1 and 2. The property test then found that a label named `<<` came back from YAML as a merge.

**What the fix broke,** as an independent tester of it (a model) found. `11 211` with a plain space and `9 200,00` became two ports in silence, which was the first bug turned round. Now a space parts two such numbers only
if the first is a well-known port, and the rest are refused. The kept no-break space also changed names, so only port cells keep it. And one harmless stray quote made every later quoted cell suspect, so each row is judged by itself.

**Tests.** `CatalogFile.TellsTwoPortsFromGroupedThousands`, `AnOpenQuoteSwallowsNothing`, `SkipsAHashColumnWhateverItsTitle`, `ConvertingChangesNothingOrIsRefused`.

**Cost.** Writing CSV also parses it. Two slips that make a valid file together, with one quote opening a cell and another ending a later row, can't be told from a note of several lines.

**A failed formula passed for a comment,** as a later independent tester (a model) found. The case was rebuilt from its summary. Only five English errors were known, so `#N/A` and `#REF!` were refused, but a row that
began with `#NUM!`, `#SPILL!` or `#BEZUG!` was dropped. An error is now told by its form: capitals without spaces, ending in `!` or `?`. The words for `#N/A` have no such mark and are listed, from memory, so a language
may be missing. A comment such as `#TODO!` is now refused, as is one such word in small letters of another alphabet. A tester of the fix (a model) found that French errors have a space before the mark, which is now allowed. That refused the comment `# ?` until another tester saw it. Test: `CatalogFile.AFailedFormulaIsNoComment`.
