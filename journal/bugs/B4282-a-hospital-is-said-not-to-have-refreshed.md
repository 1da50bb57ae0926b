# B4282. A hospital that had refreshed was said not to have

- **Found by** a model's test of the procedure after a restore.
- **How it showed.** A hospital that was left out has refreshed, and still owes a withdrawal. A retained snapshot rightly stayed closed, but said that it opens once that hospital has refreshed.
- **Fixed.** The message names the steps that `batches` shows to the hospital. A researcher is not told which they are.
- **Test.** `a_snapshot_that_awaits_a_withdrawal_is_not_said_to_await_a_refresh`.
