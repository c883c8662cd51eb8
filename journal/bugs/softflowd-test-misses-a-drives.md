# The test with softflowd no longer proves all three `drives` in time

State: open

`Softflowd.ItsRecordsListEveryCallAndProveDrivesButNameNoCaller` passed at 581792f2, in about 150 s of its 300. Since 5ffc30aa it has failed six runs of seven, some of them on a calm machine, and the seventh took 214 s.
`auth users` is missing in each failure, and sometimes others. No claim was false. `auth` shares its host with `orders`, which is one of its clients.

**Tried, with no effect.** We gave tests of up to 500 holds the quicker pace, and kept that. We also put back the tests of `drives` as they were before f7886089, for two runs.

`ripplemesh run tests/exports/mesh.json --softflowd --seconds 170` on four builds side by side proved one `drives` at 581792f2, none at 4d68a5f3, two at 898247fa and three at 177ae9dc, and never `auth users`. So the test may always have been near its limit.

**Not yet tried.** The governor's pacing (063aa37f), the cap on pairs and the ration (0a61da4c and decba43c), and the exporters' later start (4ddb77ab) all came in between. Bisect those.
The demo with softflowd also proved nothing in two runs on a starved machine, where it had proved three calls.
