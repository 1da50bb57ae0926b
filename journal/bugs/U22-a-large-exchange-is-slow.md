# U22 (open). An exchange between a thousand chunks is slow, or has not been shown to be quick

- **Found by** a model's [run at a billion rows](../a-billion-rows.md#the-second-try). A shuffle's stages took 16 to 40 s on 93 workers, and 3 to 5 s on 24 with as many rows each.
- **Cause.** It is not known. [A piece costs at most 4.7 µs](../full-links.md), which cannot explain it, so the pieces were not joined. [B6160](B6160-each-task-read-all-salts.md) would explain it on paper, since all tasks read the same few machines.
- **Tried.** Exchanges of 512 and 1,024 chunks did not end in their time on one busy machine.
- **Test.** None. It needs a hundred workers.
