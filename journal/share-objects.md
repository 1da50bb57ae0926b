# Share objects: checked plane by plane, and two of three are seeds

## The problem

A query reads a few dozen of a chunk's 270 or so planes. It must notice damage before it computes,
because a damaged share makes a proof fail, and a failed proof is final. The signed log must commit to
every object without letting the third party test guesses. And on paper a timeline of 75 million rows
is 15 GB over the three parties, twice that during a merge, of a budget of 45 GB.

## The format

One object for each chunk and share. The header has a salt of the two holders and one hash for each
plane; the commitment is the header's hash, and is also the file's name.

- *One hash over the object* would make a query read all of it. *A file for each plane* would be 40,000
  files and fsyncs a party for each merge. *A Merkle tree* saves nothing: the flat list is 9 KB, beside
  planes of 128 KB. None of these was built.
- Naming by commitment means that two attempts at a task cannot overwrite each other, and that mending is
  writing the same name again.

## Resharing to seeds

An uploader can make two of the three shares seeds. The shares that come out of a merge are not, but one
more flight makes them so (`mpc::reshare`): two are replaced by AES streams, and the third takes up the
differences. It costs two of the parties one bit for each stored bit. Which share is written out turns
with the chunk's number, so the disks fill evenly.

| 200,000 encounters, 16 chunks, party 0 | objects | bytes |
| --- | --- | --- |
| both shares written out (32 x the measured object) | 32 x 557,497 | 17.8 MB |
| reshared, measured | 11 x 557,497 and 21 x 73 | 6.1 MB |

The first merge of that data sent 653 MB from each party; resharing added 6.0 MB at party 0.

It helps queries too. 50 planes of 2^20 rows, from the page cache, cost 6.5 to 7.1 ms of processor to read
and hash, and 3.5 to 3.7 ms to expand from a seed (400 reads, twice, on a busy machine, with the system's
allocator). Each share still lies with two parties, so nothing is lost in durability. Secrecy at rest now
rests on AES, as it already did for the raw batches and for every gate.

## Deleting

Nothing is deleted because the catalog lacks it. A pass first asks both other parties how far their logs
go and what their queries pin.

- Each merge writes to a folder of its own, named for the snapshot that it hopes to become. Once all three
  hold that number, whatever no pinned snapshot lists can go. I first had one folder for each number; then
  clearing up after a failed merge could have deleted the objects of a rival that was signed and stored.
- Nothing goes while the newest timeline has a file missing.
- An upload that never reached a snapshot goes after ten minutes of nobody asking about it, the last five of
  them in unbroken contact with both other parties.

## A full disk

Tried with one party's store and catalog on a 17 MB tmpfs. Queries were answered throughout, the upload
ended with exit 3, the half-written timeline was deleted, and the same upload went through once there was
room. Three things were learnt. The collector wrote to the catalog before it deleted, so that a full disk
could have kept it from freeing any. SQLite's journal grew with the election's pulse, and took the last of
the room. Both are mended. And the refusal took 147 s, since each of the merge's four tries runs its tasks
32 times; that stands, because the same patience is what carries a long merge through a bad minute.

## Withdrawing a batch

A row in the timeline does not say which batch it came from. Storing that would add about 15 planes to
every merge of every night, and would need a compaction as well. Instead a withdrawal merges the other raw
batches anew: as dear as the first load, rare, and with no new circuit. The name stays used, so that a late
repeat of the upload cannot bring the rows back.
