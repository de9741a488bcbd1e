# A positional codec for messages

[Protocol Buffers](schemas.md) have replaced this codec.

## Problem

A profile of the peak showed Jackson's CBOR in 19% of the samples of the standbys' socket threads and in about 23% of
those of the agents' and the standbys' event loops, the copy of each payload included. A small message took about 100
microseconds. Each process handles only a few hundred a second, so the decoder's large code is never in the processor's
caches, and 20 JVMs each compiled it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Jackson with records as arrays | Saves the names, and keeps the code that is the cost |
| Protocol Buffers or SBE | A second declaration of every message, and conversions to the records |
| Kryo or Fory | The checks of nulls and lengths, on which the fuzz tests insist, would have to be added from outside |
| A method for each record | Two more lists of components that can differ from the declaration |
| Reflection or method handles | The JVM generates and compiles a class for each hot accessor |
| One generated class for each record | Chosen (3257a78): about 150 lines on the JDK's class-file API |

Decoding calls the canonical constructor, so a record's own checks apply. `SequenceId` had its check only in `parse`, and
the id becomes a file name; the check moved to the constructor first.

A variant's tag is the hash of its name, not its index, so adding or reordering variants changes no stored value. Components
are positional, and a change needs a new format version. Small files that are seldom written stay CBOR.

A wrong guess: no type contains itself. A manifest can hold the last delta of a base, with its manifest, and the fuzz test
overflowed the stack. Optional values now resolve their codec at first use, and decoding stops at a depth of 64.

## Gain

Share of samples, in one profile before and one after. The second also has the batching of [transport-cost.md](transport-cost.md),
which lowers the totals and so understates the gain. The codec had no run by itself.

| Threads | CBOR | Positional |
|---|---|---|
| Standby sockets: decoding without payload copies | 17.5% | 3.8% |
| Agent event loop: decoding | 16.9% | 5.9% |
| Coordinator event loop: decoding | 16.6% | 4.4% |
