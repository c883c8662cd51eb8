# A CMDB's row for one host allowed holds on all

State: fixed

**Found by** an independent tester who worked from public bug reports (a model), on real processes.

**How it showed.** With the hosts under the title `Parent`, a test database's row had the production one held, and gave it its name.

**Cause.** An unknown column is a label, and of two rows that choose alike the first won.

**Fix.** Such rows are refused if they differ. So are a cell that is no list of hosts, and a row that allows holds everywhere beside a column that seems to name a machine.

**Rejected.** Taking more titles for hosts would narrow an exemption wherever that guess is wrong.

**Cost.** Some exports that were accepted must be corrected.

**Test.** `CmdbExport.RowsThatChooseTheSameProgramsMustAgree` and `CmdbExport.ACellThatCannotBeAListOfHostsIsRefused`.
