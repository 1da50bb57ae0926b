# The ways round the protocol: the network file, and revoked keys

## The problem

An attack on the running system left the gates alone, and read rows in three other ways.

1. Party 0 drafted the network file, and listed a root of its own as an "earlier" root of party 1. All three signed, since signing showed
   neither roots nor the schema. Repair then lent the third share to a second "party 1", and nothing was logged.
2. Workers checked revocation when they accepted gate connections, and not when they dialled them. Party 0 named its own relay as party
   1's worker, showed a revoked key there, and read `x AND y` for a million rows.
3. Hospitals and researchers had no list at all. A hospital sent the third share to the holder of an old coordinator key.

## The network file

Each party signs its own entry with its root, and every earlier root in it signs its successor. That stops the attack as it was made, and not
its class: the drafter can make up a whole entry, or sign one with a stolen root. Nothing inside a file can tell those from the real thing. So
a signer must give the fingerprint of each new or changed entry, and the command does not show it. It has to come from the other operator.

The file is signed with the root and no longer with the signing key, which lies on every coordinator.

Changes are shown against the file *in force*, which the keys file remembers. We first meant to remember the file last *signed*. But a draft
that one party signs may never be completed, and the next would then be checked against a schema that no data was stored under.

An attack on the first version of this found two ways round it, and both were about what a party *remembers*.

- A party that had lost its keys took the file that it was handed as in force, and so confirmed nobody in it. It now remembers nothing.
- Any higher version was taken. The drafter gave a draft the highest number, kept its own signature back, and completed it after later files:
  an old policy came back, and no file could follow. A party now signs only the next number, and puts in force only what it signed last.

It also found that a key revoked during a change of roots was unknown to clients with only the old root. Both roots now sign.

## Getting revocations to clients

| option | why not |
| --- | --- |
| A list in the profile | It is as old as the profile, and 200 people would have to update theirs on the day. |
| Certificates that last hours | The root would have to be online. |
| Each party vouches for its own list, with a time | The thief of a coordinator's key vouches too. |
| Unsigned lists, believed from any coordinator | Simple, but they cannot be stored or passed on: the thief could lock the real party out for good. |
| **Signed revocations, asked of all three** | Chosen. One of the other two parties is honest, and cannot be impersonated with this key. |

A revocation is one signed line, so lists merge by union and need no order. It counts only for its signer's certificates.

**The cost** is that a client sends no share while any party is out of reach. Before, an upload sent to two parties while it waited for the
third. That cannot be kept: to the hospital, a party that is down looks just like the one honest witness being blocked. A query also waits for
one more connection to each party, about three round trips, made side by side. Reports (`status`, `audit`, the schema) wait half a second
for a silent party, and go on.

Nodes do not stop when they cannot hear a party's list. They would turn every cut between two coordinators into an outage of its own. The
remedy has the operators pass the line on by hand as well, and `status` shows whether all three have it.

**A wrong guess.** I thought that retiring a stolen root was complete once the nodes had the new file. Writing the rehearsal showed that a
hospital with yesterday's profile still believed the root, and would have sent its shares to the thief. A revocation cannot help, since
the old profile does not know the new root and the new file does not know the old one. So coordinators also say which roots they believe.

## Smaller things

- **The scheduler could have workers dial any address.** A worker could sign its address, but a corrupt party signs what it likes. So each entry
  lists the networks of its workers, where the other operators see them before they sign.
- **An abandoned upload** stayed alive for as long as the proposer asked about its merge. Now only its hospital keeps it alive, and its
  age survives a restart. A proposer can still hold a *signed* snapshot back, but no other can be made meanwhile, which shows.
- **A detached query** was tried three times under three names, each with its own allowance of failed attempts: 2^-39.4 where 2^-40 is promised. The tries now share one.
