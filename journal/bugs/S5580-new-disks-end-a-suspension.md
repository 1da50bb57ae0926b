# S5580. Replacing all parties' disks in turn ended a steward's suspension

- **Found by** a model that tested restores.
- **How it showed.** A restore undid the withdrawal of a study, which was then suspended. Each party got new disks in turn, before the steward had answered. After the third, the study answered again.
- **Cause.** `StewardRecord::asked` was written only at a party's own reopening. A rebuilt party learned from its peers what was answered, and never what was asked. [W5501](W5501-places-were-lost-with-the-catalogs.md) had the same cause: a record that each party writes by itself had no way back.
- **Fix.** Such records are a part of the inventory, so a party is not ready until it has asked both others. It takes the open questions of either, and the answers of both. It also asks every ten seconds and at a scrub, since one party alone may have been reopened.
- **Tests.** `a_study_stays_suspended_on_new_disks_until_its_steward_has_answered`, and the random `studies_are_suspended_just_until_the_answer_whichever_disks_are_replaced`.
