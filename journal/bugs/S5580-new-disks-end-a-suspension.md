# S5580 (open). Replacing all parties' disks in turn ends a steward's suspension

- **Found by** a model that tested restores.
- **How it showed.** A restore undid the withdrawal of a study, which was then suspended. Each party got new disks in turn, before the steward had answered. After the third, the study answered again.
- **Cause.** `StewardRecord::asked` is written only at a party's own reopening. A rebuilt party learns from its peers what was answered, and never what was asked.
- **The way out.** Replace no disks until every steward has run `trefoil steward confirm`.
- **Test.** `known_issue_new_disks_at_all_parties_end_a_steward_s_suspension`.
