# A change has its place from its first start

## The problem

A change got its stamp when its shares began to flow. A try that ended earlier left no trace, so its repeat was a new change. L4261 and W4265 were patched by keeping a start in the resume token, which is made just as late.
L5000, W5001 and W5002 then showed the same cause with nothing more than an absent party. [The store's README](../crates/store/README.md#the-order-of-a-hospitals-changes) has the invariant and its argument.

## Options

They were weighed by reading, and only the chosen ones were built.

| question | options | why |
| --- | --- | --- |
| What is the place if a party is away? | The higher or the lower of two replies; **the middle of three, each dated back by the command's age**. | One of two replies may be a lie, and would move the change either way. Nothing is sent before all three answer anyway. |
| What if no party answers? | Just after the machine's last place; **the parties' time less the age**. | The first seems to err towards a refusal, but only for that change. An older upload of another machine would come after such a refresh, and count twice. It also refuses a night that began during a short cut of the link, whenever another machine has sent anything that day. |
| What if one party alone has the start? | Believe it; ignore it; **let it refuse, but not move**. | A liar could date any change back. It can stop any change already, so a refusal gives it nothing new. |
| When does a start end? | At any refusal; never; **when the batch is in, or its only try is refused**. | A repeat with a typing error would end the place, and the next repeat would do the damage. Without any end, a bad file would use up its name. |
| Does a start hold later changes back? | While its command runs; **no**. | A command that reads from a stuck pipe would stop its hospital. A merge already waits about a minute for commands that say they are reading, which serves two that wait for one party. |
| Do lists keep a start? | Yes; **no**. | A standing list reaches the same rows at any place, and a refusal would leave a patient in. |

## What was nearly wrong

- A refresh's repeat may have a newer export, as it always has with `--postgresql`. At its first place, it would have let an upload that began between its tries add the same rows again. A refresh that is in therefore counts from its last try.
- A party that has lost its disks does not know that a change is overtaken. With two such parties, the third alone would have refused at the offer, which is exit 3 for ever. So each is asked before the offer, where one refusal is enough.
- The first build told no party anything while one was away, since a hospital connects for an upload only once all three have said which keys are revoked. The random test found that at its first run. A start now also goes over a service of its own, which carries no share and whose replies are not used.
- A call can lie at a paused party for seconds, and the age in it is then too small. A slow call is made again, and the party takes the earlier date.

## Costs

An upload or a refresh makes two more calls to each party. It writes one small cell at each party, and its notes three times. None of this was timed.
A correction that goes in while an earlier upload still reads its files now gets that upload refused, where both went in before, in the wrong order.

## Limits

- A first try that reached no party, and is repeated on another machine, comes last. Nothing in a file says when it was exported.
- The order goes by names. A repeat with other rows has the place of the name's first try.
