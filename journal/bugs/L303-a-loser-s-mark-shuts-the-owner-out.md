# L303. The mark of a party that had lost the race for a store shut the winner out

**How it showed.** By attacking the fix of [X210](X210-one-lost-request-stalls-a-start.md). Two parties were given one empty store by mistake. The loser takes its mark back, but not if it is killed first, or if a second copy of its write
comes late. Both then refused the store for good, and the winner was told that it was the other's.

**Cause.** A store with two marks was reported like one with another's alone.

**Fix.** It is still refused, since another party's backup that is copied over a store looks the same, and brings the third share. But the refusal says that both have marked it, and which mark to delete.

**Test.** `a_mark_that_the_loser_of_such_a_race_has_left_is_named_and_can_be_taken_away` in `store/tests/log_copies.rs`.

**Cost.** None. No party can bring this about from outside: it takes write access to the store.
No promise is broken: two parties must never share a store, nothing is lost, and the way out has a test.
