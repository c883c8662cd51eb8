# The page differed from the commands, and from its own controls

State: fixed

**Found by** an independent tester of the page (a model).

**How it showed.** It showed another experiment's statistic for 99 of 176 waits, and ceilings as predictions. It gave rules for other choices than those in view. A double click on Pause resumed, and a focused button froze the state. Some forms lost their text.

**Cause.** The page worded figures itself, fell back on another edge when it found none for an experiment, and kept what it had drawn after its inputs changed.

**Fix.** The server words each row's cells, and both print those. Figures are those of the chosen experiment or none. Rules are cleared, and refused until redrawn, when a choice changes. Resume ignores a click within 1.5 s of Pause, a change of state always redraws, and a request for the state or a pause fails after 10 s.

**Cost.** Rows in JSON are longer.

**Test.** `tests/operator/page_test.py`. No test shows that the page's pause stops real holds.
