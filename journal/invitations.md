# Letting people in while the roots are locked away

**The problem.** A new researcher cost five commands, two rounds of mail, and three trips to a safe, and so did every renewal. Roots that are needed every week do not stay offline.

| way | why not |
| --- | --- |
| put the root on the coordinator | its thief could make nodes and sign network files |
| the applicant connects with no certificate, and waits for approval | the listener would parse requests from anybody. Today a stranger gets no further than the handshake |
| an intermediate authority, used by hand on files | no root, but still five commands and two rounds |
| **an intermediate at the coordinator, and invitations that are certificates** | chosen. One command at each end, mail in one direction, and no stranger is answered |

The registrar's key is derived from the signing key. A key of its own would have needed its own backup, sealing and replacement, and lies in the same file in any case.

My first draft let anybody with a valid certificate renew it. A visitor's nine days would then have become for ever. The end of a membership must be somewhere, and in the catalog it would be lost with that, so it is a
signed grant that the member carries. The catalog is needed only to refuse an invitation's second use.

## The catalog and the node's keys

The catalog has query texts and researchers' names. Its values now pass through the store's cipher, in a wrapper below the election. Compare-and-swap compares stored bytes, which a random nonce changes. A deterministic
cipher would have served, and would show which values are equal. Only the election compares, and its cells are random numbers, so those stay in the clear.

Secrets in a node's settings are sealed as text, field by field, when the file is written and read. Making the key's type "sealed or not" would have reached every user of it, for nothing that they need to know.
