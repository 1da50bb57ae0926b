# B3442. A failed `--detach` hid the ticket that it left behind

- **Found by** a model's review of the design, by reading.
- **How it could show.** If the discard failed too, a party could keep a ticket that took up the researcher's room.
- **Cause.** The client dropped that second failure.
- **Fix.** The error names the ticket, and says to discard it.
- **Test.** `a_ticket_that_cannot_be_taken_back_is_named`.
