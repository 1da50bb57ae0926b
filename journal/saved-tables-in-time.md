# Saved tables through drops, zones and refreshes

A saved table is a text. Twelve bugs of 2fc72f49 came from what that text, or the memory beside it, did not keep.
[Versions](tables-as-versions.md) have since replaced that text, and what this page says of sources.

## A dropped table

A dropped table was in three places: the session's draft, the proxy's memory, and the blank table that followed it. They disagreed (L4007, L3941), and two of them ended with the process (L3902).

**The invariant.** A lasting table leaves `views.json` only after it is in its own file, and both are written under one lock. Only a later table of that name which has had rows replaces it there.
A crash between the two writes leaves a copy of a table that still stands. `REVERT TABLE` reads the copy only while the name is free or its table is blank, so that copy is never seen. A commit that loses a conflict writes neither file.

**The deletion.** A commit that drops a table deletes the files that are over two days old, unless a blank table has that name. So the folder holds two days of drops, and one more file for each blank table. It has SQL, and no rows of the network's.

| option | why not |
| --- | --- |
| hidden entries in `views.json` | One write would do. But every statement reads that file, and a dropped code list has up to 2 MB. Release 0.3.0 would show them after a rollback. |
| one file for all names | Each drop would rewrite all earlier ones. |
| a statement of its own, such as `UNDROP` | It could never be mistaken for taking back an `INSERT`, but 0.3.0's scripts write `REVERT TABLE`. |

**A wrong guess.** To learn whether the dropped table's snapshot was gone, I asked for its schema. The parties still serve the schema of an erased snapshot. The terms of a lease tell.

## Zones

Trefoil has no `timestamptz`. It holds one as a local time, which is right only in the zone that made it. So a table notes its zone and the columns of that type, and those are refused in another zone.
To convert them would need each zone's rules inside a circuit.

| how to find the columns | outcome |
| --- | --- |
| any `DATE_TRUNC` of a date in the query | It refused plain columns (B3944). |
| a zone in the converter's `Kind` | Not built. The parties plan with that type, and a slip in its thirty comparisons would change plans. |
| the walk that types parameters | Chosen. It already had the flag, and only the client runs it. A column that it cannot type counts as zoned. |

The walk had one fault: a cast to `timestamp` kept the zone. No cast may name `timestamptz`, so a definition writes `COALESCE(value, DATE_TRUNC('day', NULL::date))`, which has that type in PostgreSQL too.
Whether a query reads a column is told from its words, as for views. A `*` anywhere counts as reading all.

## A change of the schema

Comparing words is safe, but refused much (B3945). More rules about `SUM` and `*` would have been the third patch. Now the words only raise the doubt.
The planner then converts the definition under both schemas, drops what nothing reads, names each scanned column and renumbers the rest. Equal trees compute the same. The table's own casts keep its columns' widths (W4009).
Views still go by words alone, since they have no snapshot whose schema could be compared.

## Sources

A refresh ran the table's text, with the old copies of its sources (W4160). PostgreSQL's materialized views read their sources as they are now, and so does `REFRESH TABLE`.

| option | why not |
| --- | --- |
| refuse whenever a source has changed | The manual says that a refresh repeats the statements. |
| store each statement as written, and run it again | A dropped source needs its copy anyway, and earlier releases' tables have no such statements. |
| follow the sources of sources too | A table made from a deliberate copy of a cohort would move with the cohort, while the copy stayed. |

The copies are found in the text by the exact form in which the client writes them, so tables of earlier releases are refreshed alike. A comment marks the copy of a temporary table. Earlier releases wrote no mark, so their copies all count as lasting.

Replacing a copy loses the old definition. So the refresh is refused where that may be the one wanted, and `KEEP SOURCES` then does what 0.3.0 did:

- A staging table that was filled twice would give its last rows twice.
- After `CREATE TABLE next AS ... FROM t` has replaced `t`, a table that came through the dropped `next` would apply its step twice.
- Another session's temporary table may merely have the same name.
- After a withdrawal, the refresh is the only way to a published table's rows.
