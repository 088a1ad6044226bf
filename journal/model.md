# A model of the commit protocol

## The problem

The design was argued by hand, with small models of one writer. Nothing had checked a second writer,
the clean-up, or additions side by side. Random faults reach deep states only by luck.

## Decisions

**A model beside the code, not the code under a checker.** A node's state holds tasks, sockets and
Raft, so it cannot be cloned or hashed. The price is that the two can drift apart. Each rule of the
model therefore also has a story that runs the real code ([the index](../docs/internals/test-index.md)).

**One read, judged against the decisions.** A reader of both rows would only show that they agree.
Comparing a single read with what the homes have logged, in every later state too, is stricter and
smaller.

**Death is not a step.** A coordinator that dies is one that is never scheduled again, and the
clean-up may strike at any time. That things then end is an invariant: in every state, either some
step needs no coordinator, or the read is answered and every row is free.

**Making it fit.** The first version had 26 million states for two blind writers, and took over two
minutes. Three changes brought that down. Writers of one kind start in a fixed order, since they are
mirror images. A blind writer's name is the oldest possible. And it locks and prepares in one step,
so the model leaves out a blind transaction that is run in order.

| writers | states, at first | now |
|---|---|---|
| both with a snapshot | 3,032,191 | 1,516,109 |
| one of each | 3,672,395 | 1,039,684 |
| both blind | 25,880,427 | 3,766,954 |

All three, and the 14 variants that each leave out a rule, take 20 s on two cores of a busy machine.

Letting a home forget a finished decision has since brought the three to 2,927,622, 2,089,504 and
5,049,600 states, and added two variants. The mark is one step there, taken when no shard has the writer
prepared. How it is gathered is outside the model.

Floors and early commit timestamps then took them to 18,153,969, 18,578,619 and 32,632,820. Many of those
differed only in what no step would read again, such as a floor that no writer has yet to meet. Dropping
that leaves 10,945,915, 10,507,616 and 12,972,012, and each variant still breaks its promise. The crate's
tests took 307 s of CPU, and now take 220: two minutes, two at a time, in 800 MiB. Giving each search six
threads made that 340 s, so each keeps to one. Floors and early timestamps have since been [removed](early-timestamps.md).

## What it found

No fault in the protocol. Each variant fails, so none of those rules is spare. A new leader needs all
three of its defences against the old one's lease: holding back prepares, holding back decisions,
and taking the lease as a floor for commit timestamps.

Values and constraints are outside the model, and that is where the bugs were (`bugs.md`).
