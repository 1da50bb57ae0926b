# S5581 (open). An answer whose opt-outs name nobody passes for a lost list

- **Found by** a model that tested restores.
- **How it showed.** A restore lost a list, and a receipt reported that. The hospital answered with opt-outs that had only a header. That exited 0, and the erased patients were back. The same holds for a list that the operators' empty refresh has ended. 0.4.0 has the first form too.
- **Cause.** `Question::lists` has only lists that are lost with their ends, and unerased lists whose shares are lost. An open `Lost::List` without an end is neither.
- **The way out.** Name every patient who has opted out in the answer, whatever lists were sent before.
- **Test.** `known_issue_an_answer_that_names_nobody_passes_for_a_lost_list`.
