# A model's review of upgrades

A model that had not written them read [the argument](../docs/upgrades.md) and its code, as a liar, a thief, an old disk and a hostile researcher would. The first five were found by reading, and fixed by their author,
whose tests pin them. None was run against the code from before its fix.

| what broke | now |
| --- | --- |
| A query that outlasted the drain failed if a snapshot was committed meanwhile: its nonce had been charged on the older one | it is asked once more, with a fresh nonce |
| Votes outlived their key. A thief's vote for format 2^32 - 1 would have kept its party from ever voting again | open votes under a retired key are dropped |
| A patched program of the same engine executed the old one, so a corrupt party could veto another's fix | such a release needs no vote |
| After a switch, the old program's `log compare` was hung up on with no reason | it is told who must upgrade |
| `install` replaced another program of the same name, which may have been the way back | it refuses |
| An old program's `backup` did not look at the finalized format | it refuses |

**What held on running nodes** (`trefoil/tests/upgrades/restored.rs`). One party, and then two, restored from before a finalized upgrade and started with the old program, follow the third and refuse a rollback.
One party whose backup names a deleted release follows the others. Three such parties stop and say why, and `--offline` brings them back.

**What held on paper.** Replayed and withheld certificates, a liar's huge sequence numbers, paths in a release's name, and a false `Switched` to have a query charged twice.

**What remains.**

- Two honest operators cannot take a vote back without the liar, who can complete it later. `upgrade status` shows only their last vote, and not the one that is still open.
- Once there is a certificate, each start of a coordinator holds queries for up to 20 s while the network is not ready. A researcher who keeps a query open can add the 15 s of the drain to a switch's pause.
- No test has a release that really stores another format, so that a rollback loses nothing rests on the recorded outline of stored types.
