# B6400. Two starts at the same moment passed for a moved start

- **Found by** a model, when `no_repeat_after_a_party_s_absence_removes_or_doubles_rows_on_any_machine` got the real deadlines. It failed 2 runs of 3 at a load of 160.
- **How it showed.** An upload and a refresh started at once, and both were repeated on another machine. A party refused the upload "since two parties have missed a start", which none had.
- **Cause.** Each party dates a start by itself, and the place is the middle date. The party with the earliest date took the difference for a move, and the other command's start lay within it.
- **Fix.** A difference of under a second, which is the precision that the manual states for such starts, is no move.
- **Test.** `a_start_has_moved_only_if_the_parties_dating_cannot_explain_its_place`, whose first assertion is the old failure.
