# X305. Merges that had never begun counted as signed

- **How it showed.** In a test of [X300](X300-a-merge-was-run-and-then-not-signed.md), seven runs of 18 gave an upload up, since a party kept "4 other merges". It can have signed only two.
- **Cause.** To call an order off asked for a verdict on its folder, which takes an unknown one as found on the disk. So each order that a party had not begun, and each empty entry that failed,
  took the place of a signed merge, and the next real one was refused. A proposer that refused its own merge did not ask the others, so they went on rationing the empty entry that it needed.
- **Fix.** An unknown folder is left to the sweep, which sees only those that are there. The others are asked first.
- **Test.** `merges_that_were_called_off_before_they_began_do_not_count_as_signed`, and `it_is_run_after_all_if_another_party_signs_no_empty_entry`.
- **Cost.** None.
