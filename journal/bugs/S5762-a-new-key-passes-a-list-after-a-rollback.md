# S5762. Under the client of 0.4.0, a new token key passed a list that 0.5.0 had sent

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** A list went in under 0.5.0. The operators rolled back, and signed a new key. A refresh by 0.4.0 exited 0, and the withdrawn patient was in answers again.
- **Cause.** The public mark had taken the place of 0.4.0's mark in the nonce, and 0.4.0 skips a list without one.
- **Fix.** A nonce has [both marks](../token-keys.md#a-list-reaches-the-rows-that-it-claims). It had seemed that they could not fit, but a reader needs only to compare the key with its own, and 32 bits suffice for that.
- **Limit.** As ever, 0.4.0 reads only the marks of its own profile.
- **Test.** `both_marks_of_a_batch_tell_its_key`. The program of 0.4.0 refuses that refresh again.
