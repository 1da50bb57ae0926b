# S6263. A refresh without the key passed a list, and stored bare record numbers

- **Found by** a model that tested the fixes of lists and restores.
- **How it showed.** A network of 0.3.0 used a key that it had not yet signed. Another enrolment of the hospital refreshed without it, which exited 0. The withdrawn patient was back.
- **Cause.** A fix of [B5760](B5760-a-list-is-refused-beside-another-enrolment.md) took other enrolments' old batches to have had no key, if the network had none. Release 0.3.0 took keys without a check value.
- **Fix.** That fix is undone, since its bug is only a refusal that an option passes.
- **Test.** `no_refresh_drops_a_key_that_another_enrolment_may_have_used`.
