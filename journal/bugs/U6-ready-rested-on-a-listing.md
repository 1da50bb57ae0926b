# U6. Disks were replaced on the word of a listing

- **Found by** a model.
- **How it showed.** By reading: `status` called a party ready although files of it were damaged within, or could not be listed in time. If the other holder's disks were then replaced, the shares were gone.
- **Cause.** Only the daily scrub read the files.
- **Fixed.** The runbook's word is now `trefoil scrub`. It needs the party to be ready, has it read and repair every file of [its inventory](../one-inventory.md), and exits 3 if a share is lost.
- **Tests.** `disks_that_are_replaced_on_a_scrub_s_word_take_no_last_sound_copy_with_them`.
