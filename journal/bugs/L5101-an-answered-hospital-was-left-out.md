# L5101. A hospital that had answered lost its rows to a late `reopen --without-hospitals`

- **Found by** a model.
- **How it showed.** Two operators named hospital 2, it confirmed, and the network answered with its rows. When the third operator ran the same command, all its batches were superseded. That also worked on a network that was never restored.
- **Cause.** The empty refresh was queued when an operator decided, and nothing took it out again. A party without a gap agreed to any hospital that had made no change since, and a confirmation is no change.
- **Fixed.** Each party decides when it signs: its operator must have named the hospital, and it or another party must still await that hospital. A party that has signed takes no statement afterwards, so no `confirm` exits 0 beside such an entry. The operator's word lapses once no party awaits the hospital.
- **Tests.** `a_hospital_that_has_answered_keeps_its_rows_when_the_third_operator_names_it`, `no_hospital_is_left_out_of_a_network_that_was_never_restored`, and `finds_l5101` in the model.
