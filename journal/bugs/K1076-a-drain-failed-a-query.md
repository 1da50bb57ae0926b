# K1076. A drain failed a query

**How it showed.** Once in 303: "party 1: party 2: Connection refused".

**Cause.** Party 1 lacked the newest snapshot, and asked both others for it just once, while party 2 changed coordinators.

**Fix.** Both places that pin a snapshot by number try for as long as a start may take.

**Test.** `a_party_that_is_behind_waits_for_another_to_change_coordinators`.
