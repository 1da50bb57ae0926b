# X81. Four paused uploaders stopped their hospital's other uploads

- **How it showed.** Each had begun two share objects, and so held two of the hospital's eight turns for as long as its connection stood.
- **Fix.** When no turn is left, the objects of an uploader that has been silent for 10 s are dropped. It sends them again when it wakes.
- **Test.** `paused_uploaders_do_not_hold_up_their_hospital`.
- **Cost.** At most two objects are sent twice.
