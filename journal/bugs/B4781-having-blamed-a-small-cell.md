# B4781. A result with `HAVING` that had too many rows blamed a small cell first

- **Found by** a model that wrote the manual's worked refusals.
- **Cause.** One secret flag stands for all causes, and the message always began with the small cell. But `HAVING` is most often there to drop the small groups, and it gives the result less room.
- **Fix.** If a condition picks among the groups, the room comes first. Both causes are still listed, and their order follows from the query's text.
- **Test.** `an_answer_whose_groups_a_condition_picks_is_first_said_to_be_too_long` in `judge/tests/policy/routine.rs`.
