# B5104. `party start` could not replace a party's keys without locking its members out

- **Found by** a model that followed the operators' guide.
- **How it showed.** The first step of a change of keys needs `--with-earlier-keys`, which `party start` lacked. Without it the new keys were in force at once, and members with the old network file got exit 2.
- **Fix.** `party start` takes the option, for its nodes and for the members that it certifies.
- **Test.** The end of `the_guide_founds_a_network_with_its_steward_in_fifteen_commands`.
