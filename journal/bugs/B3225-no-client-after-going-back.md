# B3225. No client could query once the parties had gone back (open in part)

- **Found by.** A model's review of the fixes of saved tables.
- **How it showed.** The parties refused the new client, and the old client refused the notes that the new one had rewritten.
- **Cause.** The second format of `views.json` shuts earlier clients out on purpose (W2219), and is written before the network finalizes.
- **Fix.** The old client's error now gives the command that converts the file back, and the manual has researchers upgrade after `finalize`. No copy of the first format is kept, since it would lack each later change to a table.
- **Still open.** The researcher must run that command.
- **Test.** `an_earlier_release_s_notes_are_read_and_then_closed_to_it`.
