# Messages: serde and postcard over frames that may be lost

## Encoding

The starting design chose `prost`, for tagged fields and rolling upgrades. But most of what nodes
send is Rust enums and newtypes (`Timestamp`, `Outcome`, whole expression trees), and `prost` would
need a second, hand-kept copy of each, with conversions and an `Option` around every nested field.
With `serde` the types that the rules use are the messages. This was judged by reading, not timed.

What is given up: postcard's fields have no tags, so a message cannot gain a field in place. A format
grows by a new enum variant or a new `Method`, sent only once every node knows it. Each frame starts
with a version byte, and a mismatch is refused by name.

## What the network promises

Almost nothing: a frame arrives intact or not at all. TCP promises more, but only within one
connection, and retries across reconnections bring back loss, repeats and reordering anyway. Rather
than leave those to rare reconnections, the simulator does them to any frame, and every request is
safe to repeat.

## Noticing a dead peer

A timeout on each call cannot tell a frozen node from a long lock wait or a long scan. So a link
pings a quiet peer, and fails all its calls after 0.6 s of total silence; a call's own patience is
long, and only covers a lost frame. Both are counted in ticks that the caller has run, so a node
that was itself paused does not wake up and blame everybody.
