# A saved table keeps its statements

## The problem

A table was one text, with its sources pasted in and each choice already made. `REFRESH TABLE` took that text apart again by spaces and comments, and guessed dependencies from words.
[That design](saved-tables-in-time.md#sources) gave wrong rows in three rounds. The last had four ways: [W5151](bugs/W5151-a-refresh-forgot-a-deletion.md), [W5152](bugs/W5152-a-refresh-depended-on-its-order.md), [W5153](bugs/W5153-a-refresh-read-a-refused-view.md) and [W5160](bugs/W5160-a-refresh-left-the-extract-out.md).
In each, a choice that rested on the sources had left no trace, and so could not be made again.

## The invariant

A table is an immutable version: its statements as written, each with its day, its zone, its extract, and the version that each name meant (`proxy/src/tables/version.rs`).
`Tables::bind` adds one statement to a version. `CREATE`, `INSERT` and `DELETE` call it once. `REFRESH`, `REPAIR` and a `REVERT` across a refresh call it for every statement (`replay.rs`).
The text for the parties is printed from the result. Only a frozen table's text is ever changed, and only in its dates. A change of the schema is still judged on the whole text, by the planner.

| question | answer | why not otherwise |
| --- | --- | --- |
| What does a statement read? | The planner's parser lists the tables that no `WITH` defines (`sql/src/names.rs`). | The binder needs every candidate spelled out first, and it also reports tables that only an unused view reads. |
| Has a source changed? | Its *recipe* differs: a hash of its statements and its sources' recipes, without snapshots and days. | By the version's id, every refresh of a source would count as a change, and so would running the same script again. |
| In which order is a chain refreshed? | By what each table reads now, also through sources that are gone. | The earlier sources gave W5152. |
| What about a source's `CURRENT_DATE`? | The source is bound again too, so that its own deletions are decided on the new day. | Replacing the date in its text would forget those. |
| Where is a dropped table? | In a file of its own, with the versions that it needs. | Every statement reads `views.json`, and a script may drop hundreds of tables in two days. |
| How does `REVERT` stay linear? | An `INSERT` is taken off the end. Only a `DELETE`, a change of sources and a replacement keep the earlier version. | A version for each inserted row is quadratic. |

**What may be forgotten.** A nightly script deletes what it inserted the night before. Its dead statements are dropped only if no refresh could revive them: neither they nor the `DELETE` have a date, no later statement has copied their rows, and they read no source but a temporary one, which a lasting table never exchanges.
The verdict is found under a schema in which every column may be NULL. Dead statements on lasting sources stay, at about the size of their SQL, and a refresh binds them again only if a source or a day has changed.

## The notes

| option | outcome |
| --- | --- |
| a new file, and a stub in `views.json` | Not built. It takes two writes, and after a rollback and a second upgrade there are two files that both look current. |
| the same name, with a number where earlier clients expect a view | Chosen. One rename migrates, so a crash leaves the old file or the new one. The copy for a rollback is synced first, and is written again by a repeat. |
| migrating at the first read | Not built. A researcher who only reads would lock out a proxy that is still running. |

An old table becomes *frozen* parts, and its steps become its way back. Its definition stays to the byte, so its shares, approvals and the console's forms still fit.
Refusing a plain refresh of every frozen table with a copy would also have hit each table with a `DELETE`, which has a copy of itself. So it is refused only if a present view or table is a word of its text.

## Tests

`replayed_tables.rs` has a model that knows only what the manual says, and has PostgreSQL replay each table. `earlier_notes.rs` reads notes that the clients of 0.3.0 and 0.4.0 have written.
The first four seeds passed with W5151 put back, since few random deletions are decided by a source that then changes. One kind of step now does just that, and the third seed finds it.

## Costs

A statement that is not a list starts one more process of the planner. A refresh plans each statement again, where it planned each part.
In processor time of the proxy and its planners, against 0.4.0, in one run on a busy machine, and with a `quick` build beside a release build:

| | 0.4.0 | now |
| --- | --- | --- |
| 150 single rows into an empty list | 5.1 s | 6.8 s |
| 150 more, after 2,000 | 5.3 s | 7.8 s |
| making a chain of 11 tables | 0.8 s | 1.5 s |
| refreshing it | 0.8 s | 1.3 s |

The notes also hold the versions of sources that have changed or are gone.

**A wrong guess.** `INSERT ... VALUES` takes no extract, and I took a subquery in it for a fifth wrong answer. The planner allows only constants there.
