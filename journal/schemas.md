# Formats that can evolve

## Problem

The [positional codec](wire-codec.md) had no tags, identified a variant by the hash of its class name, and required equal protocol versions.
The CBOR files had Java names as keys. Since 1.0.0, one new component had already needed a second `StoreEntry` variant, a prefix in the manifest
and a second encoding of the coordinators' command. The planned work adds many messages and stored fields.

## Options

Each candidate encodes a record into a reused buffer and decodes a record again, in a fresh JVM. The table has the range of three alternating
runs, in thread CPU time, at a load average of up to 98 on 32 cores. Commit c18c281c has the source and every run.

| Candidate | First use, ms | Agent report, ns | Epoch record, ns | Manifest of 10 streams, ns | 256 KiB frame, µs |
|---|---|---|---|---|---|
| Positional | 96 to 102 | 294 to 308 | 362 to 543 | 1,837 to 2,083 | 18 to 21 |
| SBE, with mappers | 36 to 48 | 35 to 60 | 219 to 249 | 417 to 538 | 22 to 26 |
| protoc's classes, with mappers | 111 to 114 | 275 to 341 | 752 to 910 | 2,901 to 2,951 | 21 to 28 |
| A generic binding to `DynamicMessage` | 299 to 327 | 804 to 1,555 | 3,389 to 3,717 | 12,023 to 12,747 | 29 to 32 |
| **A generic binding to the wire format** | 160 to 181 | 265 to 507 | 750 to 1,228 | 2,768 to 3,735 | 19 to 23 |

| Candidate | Encoded bytes: report, epoch, manifest | Allocated bytes: the same | Process CPU for the first 60,000 values, ms |
|---|---|---|---|
| Positional | 29, 116, 434 | 888, 1,376, 2,888 | 850 to 1,160 |
| SBE | 75, 141, 498 | 184, 672, 1,264 | 430 to 530 |
| protoc's classes | 22, 132, 474 | 688, 1,944, 4,835 | 2,360 to 2,530 |
| `DynamicMessage` | 22, 132, 474 | 1,504, 4,832, 12,600 | 2,310 to 2,890 |
| **Binding to the wire format** | 22, 132, 474 | 664, 1,464, 3,592 | 820 to 940 |

Every candidate allocates a frame's payload once.

- **SBE** is the fastest. It has no nested messages, unions or recursion, and fields can only be appended. The benchmark had to leave out a manifest's
  `baseEnd`. About 220 types would need two hand-written mappers each.
- **protoc's classes** need the same mappers, or a rewrite of every handler without records and sealed switches. The protocol module alone generated
  129,000 lines, and compiling that code at run time doubled the early CPU use.
- **`DynamicMessage`** is the least code, and three to four times slower than the chosen binding.
- **MapStruct** and **Jackson's protobuf module** were not built. The first still needs protoc's classes and a mapping for each sealed type; the second keeps
  the databind code that [was the cost](wire-codec.md).

The chosen binding is slower than the positional codec, by up to 2 µs for a small message. A process handles a few hundred a second, so that is
about 0.1% of a core by calculation; the peak was not run for this change alone. protoc checks the schemas, `CodedInputStream` parses, and `SchemaTest`
requires protobuf-java to produce the same bytes for every type. The writer is the project's own, 89 lines: it writes backwards, so it needs no pass for the
sizes, and it defers payloads. The codec grew from about 670 lines to 1,040, and the reader of old data adds 290.

**Start-up.** The first version parsed the descriptors with `DescriptorProtos`, and its first use took 232 to 237 ms. `UnknownFieldSet` lowered that to
143 to 176. With the start-up cache, the CPU time of `status --json` had medians of 1,942, 2,066 and 2,047 ms before and 2,202, 2,016 and 2,074 after, on the
same loaded machine: no difference that these runs can resolve.

## Unknown fields

The first plan was to skip every unknown field. That is wrong for stored values: an older Raft member would apply a command without the field and
diverge, and an older standby would store a topology without it under the same version. Keeping unknown bytes in every record would not stop the first.
So stored types refuse an unknown field, and a tag from 1000 on opts out. The refusal is an exception of its own, because the handlers of damage would
otherwise rebuild a later release's file.

An unknown message is skipped, because an older node has no logic that expects it. A known message with an unknown variant closes the connection instead:
handlers assume that a connection loses only a suffix, for example of topology patches.

A standby appended a manifest before it decoded it. One from a later agent would then have stopped that standby at every start, so it now decodes first.

## Migration

| Option | Verdict |
|---|---|
| Rewrite every directory at the first start | Not built. It copies the whole backup while no cut is saved, and changes the log positions in the indexes |
| Keep the old codec and copies of the old records | Not built. It keeps the generator, and about 70 more Java types |
| **Convert each value when it is read** | A frozen table of 1.0.0's layouts drives one reader for both old encodings |

The first byte tells the encodings apart: 0 for positional, and 0xBF or 0x9F for CBOR, none of which starts a message. An old frame is copied twice more when
it is read. The converter was compared with 1.0.0's jars on 10,200 random values, by the names of 173,657 fields. `Release1ValuesTest` keeps 102 of them.

Three things were not obvious:

- `MarkerEntry.computeHash` hashed the encoding, and checkpoints store the result. It now writes 1.0.0's bytes explicitly. The Raft chain hashes each
  command as it was replicated, and stream chains and digests never used the codec.
- An agent writes a snapshot's position for its service, which still runs 1.0.0 during the upgrade. That file stays CBOR.
- With two readable versions, one flipped bit of an old header differed from the new header in two bytes, and was no longer corrected. `FileVersionTest` found it.

## The upgrade from 1.0.0, on real processes

One run of 100 s at 600 writes a second, with 1.0.0's load generator and follower. After about 25 s, all 12 backup processes were killed, and the new build started them.

| Step | Result |
|---|---|
| Backup nodes | `healthy` 7 s after the kill; the age peaked at 5.9 s. No gap and no reseed. The old stand-ins took 2,831 to 3,124 writes in each 5 s around it |
| Old `status` and `follow` | "refused, because it runs a later release than 1.0.0". The new `follow` continued the warm copy |
| A reseed beside an old stand-in | Finished |
| Stand-ins, one at a time | Their writes waited up to 4.2 s for the restart, as for any restart. None of the run's operations failed |
| Restores | The held cut had its earlier digest, and the last cut equalled the stand-ins' data |
| 1.0.0 on an upgraded directory | Refused at `identity` |

The seeded simulation runs one release only.
