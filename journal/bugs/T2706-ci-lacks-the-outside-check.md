# T2706. CI runs neither the outside check nor a large timeline

**Found by** a model's review of the design.

So no node in CI reads the structures that only millions of rows bring.

**Fix.** After the tests, `.ci/run` records two minutes of load with corrections on the release build. It has faults and all limits of time, and no other load beside it.

`a_timeline_with_every_stored_structure_is_read_before_and_after_a_night` loads 2^22 rows into real nodes, adds a night, and checks answers after each.
The manifest must have secondary indexes, a projection, an order and a set. No test has a correction, a crash or a restore at that size.
