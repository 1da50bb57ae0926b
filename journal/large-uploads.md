# Uploads that are larger than memory, or are interrupted

**The problem.** The uploader held every row, every plane and every share at once: 3.0 GB for 32 million encounters, and
growing in step. `--check` held all rows too. And each try drew new masks, so one that broke off at 99% began again from nothing.

**Sorting.** Rows are packed, sorted in runs, and merged through a heap. Runs, planes and shares each go to a *spool*, which is
memory until its room is used and then a file. So there is one path, and a small batch never touches the disk. The file has no
name and is encrypted under a key that stays in memory, so there is nothing to clean up after a `kill -9`. We did not take an
external-sort crate, since we need that encryption, and the spool for shares anyway.

The uploader's peak memory and processor time, with CSV from a pipe and all shares sent. The machine was overloaded and the build
was not fully optimised, so only the ratios of the times mean anything:

| encounters | CSV | before | after, default of 1,024 MiB | after, `--memory-mib 64` |
| --- | --- | --- | --- | --- |
| 4 million | 0.25 GB | 418 MB, 14 s | 473 MB, 14 s | |
| 32 million | 2.0 GB | 3,019 MB, 115 s | 782 MB, 148 s | 534 MB, 169 s |

The floor is a few chunks of 2^20 rows, of 32 MB each here: two are in flight to each party. A wide schema raises it.

**Resuming.** The parties already ask only for the objects that they lack. So all that is needed is to make the same objects again,
and never to put the same masks on other rows: the XOR of two such shares is the XOR of the rows.

| option, on paper | |
| --- | --- |
| keep the shares on disk | all three shares at rest, to be guarded and deleted; and are the files still the same? |
| derive the masks from the hospital's key and the rows alone | no state, but a key stolen years later opens every old batch with one party's help |
| derive each chunk's masks from that chunk and a random ticket | one pass less, but a party would see which chunks of a changed batch are unchanged |
| **derive all masks from the key, a random ticket, and the MAC of all the rows** | chosen. The network file went in [later](security-review.md#a-third-reading) |

Whatever is in the ticket's file, other rows get other masks, and a test plants the old ticket to show it. The ticket is deleted when
the try ends. The price is that a resumed upload reads and sorts its files again; only the sending is saved. Killed with 119 of 273 MB
stored at the parties, an upload then stored the other 154 MB.

The parties kept a half-sent batch for five minutes, which is less than it takes to notice. It is now an hour.

**Found on the way.** The client gave a party 15 s from its last *finished* step. So any hiccup after 15 s of sending ended the
upload at once. Now the patience starts afresh whenever the party lacks less than ever before.
