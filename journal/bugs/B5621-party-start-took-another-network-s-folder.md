# B5621. `party start` wrote over the folder of the same party of another network

- **Found by** a model.
- **How it showed.** By reading: the settings were replaced before the coordinator refused the store.
- **Cause.** The folder's key was compared with the folder's own network file.
- **Fixed.** It is compared with the file that is given.
- **Tests.** `the_guide_founds_a_network_with_its_steward_in_fifteen_commands`.
