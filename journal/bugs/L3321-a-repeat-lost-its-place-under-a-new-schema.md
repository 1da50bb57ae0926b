# L3321. A repeat under a new schema undid the correction behind it

**Found by** a model's test of the core.

**How it showed.** An interrupted update and its correction waited in a window, and the schema changed. The repeated update then came last.

**Cause.** A try was known by the MAC of its encoded rows, which depends on the schema.

**Fix.** It is known by a MAC of the command: its name, actions and values, under any of the hospital's keys. The parties so learn that a try repeats an earlier one, as its place tells them anyway.

**Test.** `a_repeated_command_keeps_its_place_under_a_new_schema` in `coordinator/src/ledger/tests/sequence.rs`.
