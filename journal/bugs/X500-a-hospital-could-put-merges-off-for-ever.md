# X500. A hospital that kept abandoning its changes could put every merge off

**How it showed.** By reading the fix of [K304](K304-later-merges-overtook-waiting-hospitals.md), and then in a test. A hospital times its changes so that the hour of one runs out at some party during each merge.
That merge is called off, and the next takes its next change along. Neither a `remerge` nor another hospital's upload ever ended (P35).

**Cause.** A merge that was called off for a forgotten change counted against nobody.

**Fix.** After three such merges for one number, that hospital's changes go into no merge anew, and into no other while another hospital's are ready. The count ends with the next entry (`ledger/proposer.rs`).

**Test.** `a_hospital_that_keeps_abandoning_its_changes_puts_off_neither_a_merge_anew_nor_another_s_upload`. It puts the change into the proposer's intake, in place of waiting for the hour.

**Cost.** None. Such a hospital can still cost each entry three merges.
