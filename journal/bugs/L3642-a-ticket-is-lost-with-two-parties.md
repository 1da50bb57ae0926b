# L3642. A ticket is lost with two parties' disks

- **Found by** a model's scenarios for the manual's promises.
- **How it showed.** Two parties were restored from backups that were newer than a ticket. `tickets` called it ready, while `fetch` knew no such ticket. The manual said that the result would be computed again.
- **Cause.** No backup has tickets, and a party takes one back only from both others. The client listed a ticket as ready on one party's statement.
- **Fixed.** A result whose ticket only one party has is listed as failed. `fetch` says why and what to do, and `discard` frees it.
- **Test.** `a_ticket_that_two_parties_have_lost_has_failed_and_can_be_discarded`.
- **Open.** The result does not come back: `known_issue_a_ticket_outlasts_the_restore_of_two_parties`.

Two designs were weighed, and neither was built.

| design | what a corrupt third party could do |
| --- | --- |
| Take the ticket from one party, against the three votes in the audit log | The votes cover neither the detaching, nor the expiry, nor the approval beyond its study's name. It could make a ticket of any query. |
| Back up the ticket, and use that copy as the second witness | It could keep quiet about a discard or a fetch after the backups. A discarded result would be back, or a ticket could give a second answer under another plan. |

No design among the parties alone avoids the second. The restored parties see the same in two cases: the ticket stands and the third party is honest, or it was discarded after their backups and the third party hides that.
Only the researcher can tell them apart, by asking again.
