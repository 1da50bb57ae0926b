# X5105. One hospital's refresh and `reopen --without-hospitals` waited for each other

- **Found by** a model.
- **How it showed.** Two parties were restored, and both hospitals had lost a batch. The refresh of one waited for the silent one's batch to go, and `reopen` refused until that refresh was in.
- **Cause.** `reopen` recorded no decision while any hospital that it did not name was awaited.
- **Fixed.** With `--without-hospitals` it records the decision, and says whom the party still waits for. The empty refresh then shares a merge with the other hospitals' refreshes.
- **Tests.** `a_refresh_that_waits_for_a_silent_hospital_s_lost_batch_goes_in_once_that_hospital_is_named`, and `finds_x5105` in the model.
