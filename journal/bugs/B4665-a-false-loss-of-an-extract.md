# B4665 (open). An extract's shares were once said to be lost at a party that had lost no disk

- **Found by** a model's test of 87b50642 on running nodes.
- **How it shows.** One query on an extract exited 3 with "party 0: its shares of a saved table are lost", and party 0 logged that the table was damaged. The same query was right when it was asked again.
- **Cause.** Not traced. Party 1 had been wiped, party 0's coordinator had been killed once, and the extract was older than an upgrade between two builds. The same run also damaged 39 stored files.
- **Test.** None, since it was seen once.
