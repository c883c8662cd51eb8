# `perimeter` could not name a service with a comma in its name

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `ripplemap perimeter eu,west` said that there was no service `eu`.

**Cause.** The command split its arguments at commas before it had the map, though the catalog allows them in a name.

**Fix.** An argument that is a service's name stands for that service. Any other is split as before.

**Test.** `test_a_perimeter_takes_a_name_with_a_comma_or_a_list`.

**Cost.** If `a`, `b` and `a,b` are all services, give the first two as separate arguments.
