# B4282 (open). A hospital that has refreshed is said not to have

- **Found by** a model's test of the procedure after a restore.
- **How it shows.** A hospital that was left out has refreshed, and still owes a withdrawal. A retained snapshot rightly stays closed, but says that it opens once that hospital has refreshed. `batches` names the right step.
- **Test.** None yet.
