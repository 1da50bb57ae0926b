# B6727 (open). A whole refresh can seem short on a machine that has no note of the last one

- **Found by** a model that tested the fix of [B6540](B6540-padding-hid-a-short-refresh.md), which causes it.
- **How it shows.** A cap has padded a load to over twice its rows, and 0.4.0 or another machine has sent it. A refresh with as many rows exits 2 until `--rows` states them. A job that keeps no notes meets that each time.
- **Why the fix stays.** The log has only the padded size, so such a refresh cannot be told from one that has lost most of its rows. To pass both would lose confirmed rows.
- **A fix** is to store the plain sizes with the batch, under the hospital's MACs.
- **Test.** The last step of `padding_to_a_cap_neither_hides_a_short_refresh_nor_makes_a_whole_one_seem_short` shows the refusal.
