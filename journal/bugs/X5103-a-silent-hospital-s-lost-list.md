# X5103. A silent hospital's lost list kept the network closed

- **Found by** a model.
- **How it showed.** After two parties were restored, all three operators named a hospital that had sent a list since the backups. Every query still exited 3.
- **Cause.** The empty refresh ended no list, and the merge anew had to read the lost one.
- **Fixed.** It ends the lists whose shares are lost, and leaves the sound ones in force. A superseded batch that such a list has yet to reach no longer waits for backups, which could never become whole with it.
- **Tests.** `a_silent_hospital_whose_list_is_lost_is_left_out_and_the_backups_become_whole`, and `finds_x5103` in the model.
