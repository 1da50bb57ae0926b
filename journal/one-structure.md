# One kind of stored structure

## The problem

A merge stored secondary indexes, clustered indexes, orders, projections and sets, each with its own layout. Four lay in the timeline's dataset, at offsets that the code added up, and orders hid in a variant of an enum about blocks.
They reached a plan by an argument, by two notes on the circuit, by the optimizer and by substitution. Stored moves, caps, a timeline of patients and extracts would each have added one more.

## The design

`Sizes::structures` lists `Structure { rows, order, planes, dataset, switches }`, with numbered fields. The crate `structures` has the trait `Stored`, and one file for each kind. [Its README](../crates/structures/README.md) has the rules.

- Sizes take the numbered form only if they list a structure. So batches keep the bytes that older clients send, and a network that has not finalized writes what 2fc72f49 reads.
- Whether a merge stores structures is a property of the schema's record, which states the format. No caller passes it, so the check for room and the merge cannot disagree.
- After `finalize`, `Targets::wanted` names the same version in the new format, and the way of a schema change builds the structures. A merge anew would have taken a first load's time, and needs every raw batch.
- A projection is a set with switches. Both are cut by the same code.

## Options, counted at 75 million rows

Figures are weighted means of gates a row. Nothing was timed.

| step | `queries`, open | `queries`, guarded | `analysts`, guarded | a night, G gates | a snapshot, GB a party |
| --- | --- | --- | --- | --- | --- |
| 2fc72f49 | 113.6 | 135.5 | 131.8 | 1,295 | 5.45 |
| one structure, with no secondary index | 122.6 | 139.1 | 131.8 | 1,194 | 4.97 |
| that, with the projections' switches set by each query | | 148.0 | 143.3 | | |
| a clustered index by the category, with all narrow columns | | | | 1,241 | 5.74 |
| **the same with only the amounts, and a better estimate** | 116.3 | | 131.8 | 1,231 | 5.47 |

**The projections keep their switches.** A query that sets them pays about 36 gates a row for each projection that it moves to, which raises two sets' means by 9%. Opening ranks would take 139. That trial was one line in `Subset::way`, and was not committed.

**The secondary index became a clustered one.** To delete it alone raised one set by 7.9%, through one query of much weight: `cost_by_exposure` went from 135 to 268. With the index it takes 175, of which about 74 open the ranks (K4220).
The planner at first passed the index over, since it estimated about 280 gates for a total that takes 127. The estimate now knows that copies have stored counts, and prices the ranks at 130 for a row of the index, where it had 150.
That constant was chosen with this query in view. In processor time the two ways are probably about equal, and the gain is in bytes.

**Each dataset has its own commitments.** A snapshot of Tidewater has 11 datasets where it had one, so an entry of the log grows from 7 to about 64 KB, and a party stores nine times as many objects (paper).
At a billion rows an entry has about 0.85 MB. An entry that changes no timeline should name its parent's manifest.

The structures now take turns, and each is stored when it is made. A night has 5% more rounds. Its checkpoints stay at 6.8 GB, and its last task no longer takes 711 MB.

## Wrong guesses

- We expected the switches to cost a query about 20 gates. They cost 36.
- The numbered form was first CBOR inside a string of bytes. That escaped the bound on what a hospital's message may allocate, so it now uses the log's numbered fields.
- The judge's timelines in blocks first lost their structures, as real ones do. Three in four data sets of the tests of scans then met no projection.

## Where the next structures plug in

| | the manifest | building | reading |
| --- | --- | --- | --- |
| stored moves | `Structure` gets field 6: the datasets of the seeds and of the opened list, the shuffled shape, the slots and the version of `Pass::draw`. `Structure::datasets` and `dataset_numbers` list them, so commitments, repair and erasure cover them. A seed needs a sink that does not share it anew. | `Building::build` makes the move from the places: `Sorted`'s ranks, `places_at_front` for a `Subset`, and the ranks of a clustered index. | `Way` gets a variant, and each `Stored::way` returns it. Orders and projections move only through `Way`. `ClusteredIndex::moved` still calls `placed`, and must take a `Way`. Then delete `Way::Switches`, `Switches` and `packed_planes.rs`, and lower `GATES_TO_OPEN_RANKS`. Never use number 5 again. |
| caps | They are bounds, so `Sizes` gets a field beside `counts`. `EncodedSizes::from` names every field, and must choose the numbered form for it. | Nothing: `Sizes::of_set` gives shorter sets. An overflow flag is one more plane of `Subset`. | `Sizes::sets_of` |
| the patients' timeline | a variant of `Selection`, with its bound and extent | a new file, whose `build` keeps the rows with `first_of_key` that are no padding | `Emitted::projections` holds any `Stored` that has a way. Its key, `AccessPath::Projection`, is a table, and must become the structure's number. |
| spliced nights | `Sizes` gets a field for what the splice relies on. | `Building` gets the old snapshot's structures, which `finishing_graph` does not read today. | Nothing. |
| extracts | `Selection::Set` with a flag from the query. The datasets lie in `Folder::Table`, and so in a table's record and not in a manifest. | `SetPlanes::cut_by` takes `keep` from `is_in`, and must take it as an argument. | `Sizes::narrowed_to` and `SetPlanes::stored`, as for a stored set |

Operators still find structures through the circuit (`attach`), by their wires. To pass them as an argument would have touched about 25 calls, in a planner that was being rewritten.
