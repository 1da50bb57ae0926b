# S5581. An answer whose opt-outs named nobody passed for a lost list

- **Found by** a model that tested restores.
- **How it showed.** A restore lost a list, and a receipt reported that. The hospital answered with opt-outs that had only a header. That exited 0, and the erased patients were back. The same held for a list that the operators' empty refresh had ended.
- **Cause.** `Question::lists` had only the lists whose patients were still in stored rows. It forgot that the export has them too.
- **Fix.** The question names every list that was in force and that the answer cannot leave in force: one that the log lacks, one whose shares are lost, and one that the operators have ended. An answer that named nobody does not make good a list whose receipt is reported later.
- **Limit.** No party can see whether a file that names somebody has those very patients.
- **Tests.** `no_answer_that_names_nobody_passes_for_a_lost_list`, `nor_for_one_that_the_operators_have_ended`, and the model's `finds_s5581`.
