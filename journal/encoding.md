# An encoding that can gain fields

## Problem

Messages and stored values were bare postcard. A new field broke every other reader, so each release needed an outage. Old
data was read through a thread-local version and an attribute on each of 39 fields, and ten of those attributes turned any decoding
error into a default. Log entries embed wire types, so a wire change could change a disk format unnoticed. Encoding and decoding are
about 6% of a node's CPU, and that path must get cheaper.

## Options

`experiments/encodings` encodes and decodes real messages. Each time is the fastest of 300 rounds of 100, on a shared 32-core
machine under other load. The cells have the bytes, and the nanoseconds to encode / to decode, as the median of three runs. Runs differed by up to 70%.

| Encoding | Commit request, 2 rows | Its response | Entry: 4 commits, 16 empty appends | Entry: 640 rows |
|---|---|---|---|---|
| postcard | 257 B, 116 / 255 | 15 B, 18 / 75 | 1,985 B, 1,810 / 2,702 | 65,999 B, 1,036 / 315 |
| postcard, converted | 254 B, 469 / 573 | 15 B, 101 / 175 | 1,925 B, 5,327 / 4,068 | 65,996 B, 2,616 / 1,589 |
| postbag, slim | 269 B, 904 / 1,905 | 17 B, 79 / 258 | 2,126 B, 14,085 / 37,138 | 66,023 B, 3,366 / 4,452 |
| postbag, full | 443 B, 1,840 / 4,147 | 40 B, 208 / 526 | 5,805 B, 24,310 / 72,341 | 66,274 B, 5,531 / 6,586 |
| MessagePack, arrays | 307 B, 253 / 633 | 45 B, 27 / 186 | 2,914 B, 2,846 / 5,762 | 66,047 B, 916 / 490 |
| MessagePack, names | 461 B, 296 / 899 | 45 B, 25 / 180 | 6,111 B, 4,187 / 9,239 | 66,269 B, 976 / 741 |
| CBOR, names | 459 B, 608 / 913 | 45 B, 114 / 206 | 6,069 B, 7,591 / 9,544 | 66,267 B, 1,665 / 706 |
| prost | 272 B, 161 / 271 |  |  |  |

| Encoding | Rows without a copy | Bound on decoded memory | Other findings |
|---|---|---|---|
| postcard 1.2 | Yes | Yes, through its `Flavor` | In use already |
| postbag 1.1 | No: it reads from `io::Read` into a `Vec`, and the visitor of `Rows` copies again | No hook | The expected winner, since it extends postcard's format. It was the slowest |
| rmp-serde 1.3, minicbor-serde 0.7 | Yes | No hook | Variant names are strings even in MessagePack's array form |
| prost 0.14 | Yes | No hook | Fast, but its figure omits the conversion from and to the Rust types. Each type would exist twice, with every enum and nested struct optional |

bilrost and minicbor's own derive were not measured. Like prost, they need a number on every field.

A tagged encoding also solves only half of the problem. An old reader that skips an unknown field applies a different entry than its peers, and
drops the field from its next checkpoint. A forgotten gate would be a wrong answer. And versions 1 to 3 would still need their own decoder.

## Decision

Keep postcard, record a schema for each version, and convert bytes between schemas, as Avro does.

- Equal versions, the steady state, pay nothing: the code is the same as before. A mixed cluster pays 1.5 to 6 times postcard's cost on a small message, which is
  close to the permanent cost of MessagePack, and one copy of the rows.
- The newer side does all conversion, so an older binary sees exactly its own format. That is what makes a rollback safe.
- A conversion that would lose a value fails, so a forgotten gate is a refusal.
- The stored types are the schema files. No Rust type exists twice, no field has an attribute, and the thread-local version is gone.

The price is 1,060 lines of our own, a third of them in the tracer that only tests use.

## What failed

- `serde-reflection` 0.7 documents that it cannot trace two instances of one generic type, and frames have many kinds of `Result`. Its workaround
  needs an attribute on each. So the tracer is ours, and names types by `type_name`.
- A serde adapter that reads by the old schema would honor `#[serde(default)]`. It was not built: it instantiates every type's visitor again, and needs a
  second adapter for writing. The byte converter serves both directions, and is not generic.
- The zero value is not always the Rust default: `GapProtection` defaults to its second variant. Hence `FieldRule::Default`.
