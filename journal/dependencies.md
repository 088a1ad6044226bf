# Dependencies: what building them taught us

`raft`, `raft-engine`, `rocksdb`, `pg_query` and `pgwire` were chosen by reading, and built together before anything
else. All five stayed. They compile in 75 s on 32 cores: 34 CPU-minutes, nearly all of it RocksDB.

## They compiled at the first try, and did not link

`lz4-sys` and `pg_query` both bundle xxHash under the same C symbols (`XXH32`, `XXH64`, ...).

- First remedy: RocksDB compresses with Snappy instead of LZ4. That was not enough, because `raft-engine` depends on
  `lz4-sys` whatever its features, and the real binary failed in the same way.
- What stands: `crates/ledgerline/build.rs` lets the linker take the first copy. We use neither LZ4 frames nor query
  fingerprints, so it does not matter which. The flag would hide a later clash too, which is its price.

## RocksDB is compiled once

Cargo compiles it again for each profile, and at 34 CPU-minutes that is a quarter of an hour each on 2 cores. `./dev`
compiles it once, keeps the archive in `.cargo/`, and writes a `.cargo/config.toml` that points every later `cargo` at it.
Only `crates/disk` names it, so the simulator and its tests never build it.

## raft-engine 0.4.2 needed six guards

All but the last were found by reading its source before use. All are in `crates/disk/src/log`.

| what it does | what we do |
|---|---|
| `Engine::sync()` does nothing: it writes an empty batch, and empty batches are skipped | a synced write with no changes gets a filler command; at opening we fsync the files ourselves |
| It forgets a cut once the file that held it is purged, and entries that it had copied forward come back | the cut is also stored as a value and repeated at opening. With that switched off, the model test fails within its 24 cases |
| Its only lasting way to drop all entries drops the group's values too | each group has one region for entries and another for its record |
| It panics on a failed fsync | our `FileSystem` keeps the failure, the writer checks it before every answer, and no file is freed afterwards |
| A purge may free a record's old copy before the new one is synced, and may delete a file under a read | every write is synced while a purge runs, and a read that fails is tried again after it |
| It panics if entries are replaced while a purge copies them | such a write waits for the purge |

Also worth knowing:

- A damaged batch header in the newest file cuts off everything after it, synced or not. That is safe only because the
  restart rule treats every disk as possibly old. Damage to an entry's bytes is found when it is read.
- After every kill it warns of "corruption" at the unwritten end of its file, so its warnings show only at `--log-level debug`.
- Its read cache is a thread-local that does not tell two engines apart. A node has one engine; the tests read on fresh threads.
- It writes only protobuf messages, which is why `crates/disk` borrows `raft`'s entry type.

## rocksdb 0.25

- It ingests into one column family at a time, and mistakes a snapshot numbered 0 for none ([the race](store-race.md)).
- A snapshot borrows its database; `self_cell` lets a frozen view own both without `unsafe`.
- Clearing a space is one range tombstone. Snapshots taken before it do not see it, which the model test checks.

## Failures tried on real processes

On a cluster of four data nodes holding 4 million accounts:

| fault | what happened |
|---|---|
| one bit flipped in each large table file of a node | the node halted in the first audit that read one, saying to empty its folder. Every audit was exact |
| an empty node refilling onto a 40 MB disk | it halted, saying to make room |
| the same node on an empty folder with room | it refilled, and led its shards again after 7 s |
| a coordinator limited to 40 files, with 100 clients | it warned ten times a second, did not spin, and served again when they left |

An idle data node or oracle takes 21 MB and 9 threads; an idle coordinator 17 MB and 2.
