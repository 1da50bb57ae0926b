# W5522. A ticket skipped the check of the time zone

- **Found by** a model that tested the clients.
- **How it showed.** In `America/Asuncion`, `fetch` gave a midnight that the clocks skip. The same text without `--detach` was refused.
- **Cause.** A shown midnight is checked in the answer, and `fetch` knows no zone.
- **Fix.** `--detach` and `--for-release` refuse a query that makes a zoned time, if the zone skips a midnight among the days that it can meet.
- **Test.** `transactions::no_ticket_shows_a_midnight_that_its_script_s_zone_skips`.
