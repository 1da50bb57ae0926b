# S5762 (open). Under the client of 0.4.0, a new token key passes a list that 0.5.0 has sent

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** A list went in under 0.5.0. The operators rolled back, and signed a new key. A refresh by 0.4.0 exited 0, and the withdrawn patient was in answers again.
- **Cause.** 0.4.0 cannot read [the new nonce](../token-keys.md#a-list-reaches-the-rows-that-it-claims), and skips a list without a mark.
- **Why it is open.** A nonce has 32 bytes. 0.4.0 reads 16 of salt and 16 of MACs, and the new mark takes 16 too. Both fit only in place of the random salt. [The manual](../../docs/upgrades.md) says not to change the key while any hospital uses 0.4.0.
- **Test.** None, since it needs the program of 0.4.0.
