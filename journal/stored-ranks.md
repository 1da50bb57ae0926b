# An order for each further index

## The problem

Joins and counts on `encounter_id`, and groups by `dx_code` or `provider_id`, sorted the whole timeline in each query: 1,800 to 3,200 gates a row, in about 4,000 rounds. The order is the same for every query of a snapshot.

## Options

| | a query's move, there and back | stored | why not |
| --- | --- | --- | --- |
| a second timeline, with copies of the columns | none, until it meets a cohort or the policy's patients | 260 planes | nearly every query needs both orders, so it needs a move anyway |
| switches of a network that hospitals supply | 25 a plane (paper) | 25 planes | they order one batch, and a merge of two orders needs new ones |
| a shuffle that is the same for a whole snapshot, with its opened ranks stored | 4.2 a plane each way | 60 planes | it saves only the 170, and one secret permutation would serve many jobs |
| ranks and their inverse | 170 and 4.2 a plane, each way | 54 planes | |
| **ranks, and the shuffle undone** | 170, and 4.2 a plane each way | 27 planes | |

The way back needs no second opening. The opened ranks give the inverse of both moves in the clear, and each pair can invert its own pass. The counting sort of a whole table now goes back in the same way, which saves it 280 gates.

**An order is by planes, and not by columns.** We began with a key that was masked by the table's tag and had the NULL flag. Then a query's value had to be proved to be that column of that table: `COALESCE(x, 0)` has the wires of `x`, and so
has another table's column in the same planes. An order that knows only planes is exactly the stable sort by those wires, so it can stand in for that sort with no further reasoning. Its price is that two tables must have the column in the same planes.
Moving it to the front of the payload always cost three queries 17%, since `hospital_id` then lay apart from that of `patients`. The layout now moves it only if it must.

**Bits that the order lacks** are sorted by counting afterwards, for 350 to 500 gates. A NULL flag alone would cost that too, so a join now masks its NULL targets in place of sorting them apart.

**Seeds.** A merge could not shuffle, since hospitals choose the salts of uploads. But one secret salt is enough, and the old timeline has one. A first load or a withdrawal stores its smallest batch as a part first. So no job follows the acknowledgment, and no snapshot is ever without its orders.

**Each night sorts anew.** Merging the new rows into the old order would move the keys there (340), merge (1,400) and move the ranks back (560), which on paper is no less than the sort's 2,700.

## What it gave

Gates a row and rounds at 75 million rows, under the default policy, with orders by `encounter_id`, `dx_code` and `provider_id`:

| query | without | with |
| --- | --- | --- |
| flag_by_group_on_encounter | 2,847; 4,296 | 263; 306 |
| same_visit | 3,187; 4,401 | 603; 336 |
| ed_to_admission | 3,047; 4,698 | 792; 673 |
| prescribing_by_visit | 3,969; 4,438 | 1,555; 427 |
| top_codes | 3,711; 5,915 | 1,896; 1,676 |
| provider_panels | 8,721; 9,695 | 2,687; 1,792 |

Over the 150 first-sight queries the weighted mean went from 1,471 to 1,275, and the weighted p95 from 7,471 to 4,577. What is left of a join is its count of matches, which is 24 bits wide since no key is unique.

## Wrong guesses

- The first flags compared each row with its neighbour within a chunk, so a value that lay across two chunks was counted twice. A test on nodes passed, since its few duplicates lay in one chunk. The test of the merge against the plain reference found it.
- We first wrote joins in stored orders among the general operators, with a way to hand their answers to the scan planner. The scan planner's own joins across keys made that needless, and it was removed.
- A prefix such as `LEFT(dx_code, 3)` lies together in the order by the code, but one patient's rows of it do not. The policy's count of patients would sort anyway, so prefixes do not use the order.
