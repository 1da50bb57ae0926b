# U8 (open). If both honest parties go back to images of their disks, a withdrawal is undone until a receipt shows it

- **Found by** a model that read the limits of [K1820](K1820-an-image-of-a-disk-vouched-for-a-restore.md).
- **How it shows.** A patient withdraws. Two parties then start from earlier images of store and catalog, without `restore`, and the third has gone back too or hides the withdrawal. The patient is in answers until the machine that sent the list runs any command.
- **No party can prevent it.** Take a second history in which both honest parties were merely switched off at the time of their images, and nothing has happened since. Their disks, their clocks and all that the third party says are the same in both. In the second they have to answer, since an outage may cost only time. So they answer in the first.
- **What would tell the two apart** is outside their disks. The hospital's receipt does, and then stops the queries. A counter in hardware would, which no party is asked to have. To ask every hospital after each start of two parties would make every power cut and upgrade a restore.
- **Test.** `known_issue_disk_images_undo_a_withdrawal_until_its_receipt_is_reported`.
