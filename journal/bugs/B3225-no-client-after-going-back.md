# B3225. No client could query once the parties had gone back

- **Found by.** A model's review of the fixes of saved tables.
- **How it showed.** The parties refused the new client, and the old client refused the notes that the new one had rewritten.
- **Cause.** The second format of `views.json` shuts earlier clients out on purpose (W2219), and is written before the network finalizes.
- **Fix.** `views.json` is again a list that 6f922d06 reads. A table is written as five fields by place, which clients that know no tables still fail on.
  6f922d06 drops the newer fields when it writes, so `views-in-full.json` keeps them for each view that it has left unchanged.
- **Test.** `transactions::an_earlier_release_s_notes_are_read_and_stay_open_to_the_last_release`.
