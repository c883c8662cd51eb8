# `bench exports` printed nothing

State: fixed

**Found by** the maintainers, who tried three times to measure [what the fixes cost](../cost-of-the-fixes.md).

**Cause.** It waited out the exporters' delay of 90 s in silence, so even one span took two minutes. Then it needed `nfcapd`, which the build doesn't install, and failed with its result only on stderr. 0.4.0 does the same.

**Fix.** It says what it waits for, `--delay` shortens the wait, and `nfcapd` runs only with `--nfcapd`.

**Test.** By hand only: one span from 40 hosts failed after 118 s, and with `--delay 10` it prints its result after 36 s.
