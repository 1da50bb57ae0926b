# B4882 (open). An upload can fail just after `finalize`

- **Found by** a model's upgrade of a real network of 2fc72f49, on a loaded machine. It happened in one of three such upgrades.
- **How it shows.** Three hospitals uploaded the moment that the third vote had printed "In force". The merge failed four times in 1.5 s, since party 2 had "not agreed to" its schema, and was given up. The next uploads went in at once.
- **Probable cause.** Each coordinator hears of the last vote by asking once a second, and then stores it. Until all have, they expect different stored formats. The proposer's four tries are shorter than that can take on a busy disk.
- **Harm.** The uploads exit 3, and must be repeated. Nothing is lost.
- **A fix** would have the proposer wait for the others' votes when their formats differ, as it waits for a party that is away.
- **Test.** There is none yet. It needs a way to hold one party's hearing of a vote.
