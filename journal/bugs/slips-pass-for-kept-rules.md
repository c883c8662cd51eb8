# Slips and odd callers passed for rules that are kept

State: fixed

**Found by** independent testers of the reports and the answers (models).

**How it showed.** A service labelled `PCI` escaped a rule on `zone=pci`. By reading, a `new_since` in the future was always kept, `except: a*` excepted every "address ...", and a shared process of forbidden services was only in doubt. Another tester (a model) renamed a service, and its old name still fitted the rule, since an edge had it. We found that clients at a NodePort broke no rule.

**Cause.** Each was a comparison of text, or a filter, that erred towards "kept".

**Fix.** Labels and patterns restrict in any case of letters, and except only as written. An exception that fits a service excepts no other client. A future time or a retired name leaves the rule unchecked.

**What failed.** Calling the rule unchecked when two spellings exist would have hidden the breaches of the services that do fit.

**Cost.** Two labels that differ only in case can't be told apart in `from` or `calls`.

**Test.** `Rules.RestrictALabelInAnyCaseAndExceptOnlyWhatIsWritten`, `AreUncheckedOnceTheirServiceIsRenamed`, `DoNotExceptAClientByAPatternForServices`, `AreBrokenByASharedProcessOnlyIfAllInItAreForbidden`, and `tests/operator/check_test.py`.
