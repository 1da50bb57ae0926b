# W3340. A category of INT96 times was moved to another zone

**Found by** a model's test of the clients.

**How it showed.** pandas wrote noon, with no zone, in a categorical column. `--time-zone America/New_York` stored 07:00.

**Cause.** The writer's hint was a dictionary, whose values' type nobody read.

**Fix.** One function unwraps a dictionary wherever a hint is read.

**Test.** `an_int96_time_stays_if_its_writer_says_that_it_has_no_zone`.
