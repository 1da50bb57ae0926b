# L5546. A folder passed for the result that it had lost

- **Found by** a model.
- **How it showed.** A store lost its files under running nodes, and kept their folders, as SeaweedFS does. The party was called ready, and never fetched its shares of a detached result. After a second party's rebuild the result was gone.
- **Cause.** `Files::list` listed folders. The results, the schemas and both logs' pages went by it.
- **Fixed.** It lists files. Only deletion still goes by folders. See [the inventory](../one-inventory.md).
- **Tests.** `a_folder_does_not_pass_for_its_file`, and `a_party_that_is_called_ready_has_every_file_again`.
