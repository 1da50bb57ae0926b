# L4881. An interrupted refresh could lapse although a withdrawal was lost

- **Found by** [a model's review](../review-of-blocks-and-claims.md) of the fix of [B4860](B4860-an-interrupted-refresh-holds-up-reopen.md), on paper. No release has it.
- **How it would show.** After a restore, one machine of a hospital begins a refresh and is interrupted. Another reports a lost withdrawal, and the hospital repeats that. `reopen --others-kept-their-disks` then asks for no refresh, so a lost opt-out that nobody has reported stays lost.
- **Cause.** The begun refresh counted as the hospital's answer to the loss, and then lapsed as if nothing were lost.
- **Fix.** Any loss that is not yet made good keeps a begun refresh due.
- **Test.** `lost_withdrawals_of_batches_are_sent_again_in_any_order_and_erase_their_snapshots`. A refresh that is only begun no longer changes what is due (S5100).
