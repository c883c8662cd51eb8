# One version, saved with the rates of two times, was taken for two maps

State: fixed

**Found by** reading the code for its speed.

**How it showed.** `diff` of two files of the same version ended with "two different maps are both version 1" if their rates' ranges differed.

**Cause.** The comparison passes over a list of fields that hold rates, and the ranges were never added to it.

**Test.** `test_diff_takes_one_version_with_the_rates_of_two_times`.
