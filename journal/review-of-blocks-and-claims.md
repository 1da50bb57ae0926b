# A review of the compaction by blocks, the claims on tables, and the changes beside them

A model that wrote none of this code reviewed it, on paper. It read the changes from 93b05b7f to cfddd3a2, and built and ran none of them.
It ran one small model in Python, of the places of blocks. It found one fault, which is narrow.

## What did not hold

**A refresh that was only begun could weaken the report of a loss** (`continuity/hospital_record.rs`). `note_losses` took `Answer::Refreshing` for an answer, and so let an earlier refresh make the loss good.
That was safe while a begun refresh stayed due. It no longer does if the operator trusts the other parties.

1. A hospital sends a batch, and later a refresh. A backup is taken.
2. It withdraws the batch, and sends a list of opt-outs whose receipt no machine reports.
3. One party is restored, and the others have gone back to images, unnoticed.
4. The hospital begins a refresh, which is interrupted.
5. Another of its machines reports the lost withdrawal. Only that withdrawal is then due, and the hospital repeats it.
6. `reopen --others-kept-their-disks` finds nothing due at that party, which reopens without the list.

Without step 4, or on the old code, a refresh stays due. An open loss now turns `Refreshing` into `RefreshAfter`, as an unnamed loss does ([L4881](bugs/L4881-an-interrupted-refresh-lapsed-beside-a-loss.md)).
`continuity/model.rs` could not find this: it has no interrupted refresh, and no reopening on trust.

Two comments were off. A test names `journal/bugs/X4820`, which is no file. The comment on `Claims` says that no folder is deleted under a query, but one is once its erasure is due, or it is damaged.

## What held

**The places of blocks are a permutation.** A block holds at most 16 kept rows, so the count of begun blocks grows by 0 or 1. It is thus the exact rank among the blocks with a beginning.
The size of the result plays no part. The sum wraps only after the last block, where just its low bit is used. The Python model agreed for all 118,110 lists of counts that it tried, with up to 8 blocks of 2, 6 of 4, and 4 of 16 rows.

**No shuffle serves two keys.** The same places can now be shuffled in two shapes, if two compactions differ in width. A shuffle's name covers its shape, so those are independent.
The compacted totals and the cut open only a compaction's places. The shared sorts only choose an order for a key's bits. `sum_band` and `NTILE` by digits add no shuffle.

**Compacted totals.** The valid rows are counted before they move, and too many raise a fault. The one caller that drops its faults passes no bound. A key's start moves to its first valid row.

**The cut's padding.** What moves is first XORed with its value in a row of zeros, and again on arrival. So padding reads as if it had been computed from zero planes.

**`HeadSum`.** Terms are masked by the flag of their sources, and sources that include a key's first row are left to the old way. Rows after the last key are masked before neighbours are subtracted. Low bits of a difference need only low bits.

**Totals of pairs.** A segment that touches neither end of a block of `2^k` rows has at most `2^k - 2` rows, which is the bound that `bits_below` uses. No key is taken to be unique.
A negative number is its least value and unsigned bits. An absent factor brings nothing. Segments that span chunks go through the scan at the top. `Sum::of_pairs` drops only carries that its bound shows to be zero.

**Planning.** The new lines of the planner, the circuits and the policy have no float, hash table or clock. An only case in `by_compared_values` keeps the conditions on its own row, on which its value rests.

**Claims and sweeps.** A query claims and then reads `doomed`, and a sweep does the reverse, so one sees the other. The job's claim is made before the first one ends.
No claim spares a folder past its time of erasure. `withdraw --wait` goes by a fresh listing of the tables' folders, so a claim can delay it but not end it early.

**The client's resend.** It comes before any confirmation, so nothing has been charged. A cheating party can cause three more plannings, and three seconds' delay. Three equal offers are still needed.

**Stored answers.** `Refreshing` is the last variant, so old bytes read the same. A build of engine 39 cannot read the new variant, though both say stored format 4. That format is unreleased.
Where hospitals are asked, `Refreshing` acts as `RefreshAfter` did, and a hospital that is left out stays due.

**`is_sorted_at_once`** reads only public sizes. A merge's parts are filed under the engine, so parts that the old rule made are never replayed under the new one.

**The scheduler's line.** `move_up` keeps the order of the jobs that have begun, and the first of those is never refused room. A job that is passed for ever becomes the oldest, and then overdue. No deadlock was found.

**S4443.** The change only adds loads to be checked. Like the older rule, it follows numbers only.

## What was not read

- The tests, apart from those in the same files, and the changes to `sql`, `sandbox`, `console`, `proxy`, `models`, `trefoil` and the scheduler's simulation.
- The proof of a move, and the butterfly's switches in the compaction by blocks. Those bear on the rows' values, and not on what is opened.
- Where each bound on valid rows comes from. A false one fails the query under a message of its own, so a bound that rows could break would tell one bit in self-service. None was seen.
- Whether every flag of sources is clear in the padding. `HeadSum` needs that, and the reviewer did not follow each filter.
- The gates of `Blocks::wholes` and of the clustered products were only skimmed, as were `at_two_rows` and `has_company`. No estimate of cost was checked.
