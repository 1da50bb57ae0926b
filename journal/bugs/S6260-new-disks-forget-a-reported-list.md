# S6260 (open). New disks at all parties forget a reported list of a hospital without rows

- **Found by** a model that tested the fixes of lists and restores.
- **How it shows.** A restore loses a new hospital's list and its first load. One machine reports the list, and the uploader's command exits 2. The network is ready, since that hospital has no rows, so the parties can replace their disks in turn. The same command then exits 0, and the withdrawn patient is in answers until the first machine reports again.
- **Cause.** It is what [S6120](S6120-new-disks-ended-a-hospital-s-steps.md) has left. `Outstanding` in `continuity/answers.rs` has no open losses.
- **Test.** None yet, and no fix has been tried.
- **By reading,** a corrupt party can also leave a due withdrawal or a last place out of what it tells a rebuilt one, and can weaken what a hospital must answer. None of that has been run.
