# X5150. A join under an extract panicked the workers of all three parties

- **Found by** a model that tested 295a1301, on OMOP's preset.
- **How it showed.** `SET extract = 'older'; SELECT COUNT(*) FROM visit_occurrence JOIN provider USING (provider_id)` panicked a worker at each try, and exited 3. Under an extract that was made under another, the planner panicked.
- **Cause.** An extract's flags were read while a working set stood in for its dataset. The first flag has the number of the set's overflow plane, so one of the two wires was never replaced, and workers were asked for a dataset near 2^63.
- **Fix.** `Search::new` reads the flags once, before any basis is chosen. So an extract with too many rows still fails on any set. `check_inputs` in `plan/src/draft.rs` refuses every graph that reads a dataset in another shape than it has, or a plane beyond a timeline's.
- **Test.** `an_extract_beside_the_network_answers_on_any_set_and_still_fails_with_too_many_rows` and `so_do_generated_queries` in `judge/tests/extracts.rs`. An extract with room for all of the network's rows has no flag, so a first form of the second test missed the bug.
