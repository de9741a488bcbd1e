# A failed fsync

## Problem

When writeback fails, Linux reports the error once and marks the pages clean. They can still be read, and the next fsync succeeds without
writing them. Every node exits on a failed sync, but its next process read the entries from the page cache, synced nothing, and appended after
them. A later power loss left a hole before acknowledged entries.

`FileNode.failSync` gives the simulated disk that behaviour. With it, `LogPowerLossTest` found a damaged log in all three modes of `RecordLog`, so the
fault was in the stand-ins' logs, the marker journal, the Raft logs and the standbys' stores alike.

## Options

| Option | Verdict |
|---|---|
| The failing process truncates the log | It can be killed first, and the device is failing |
| Evict the file with `posix_fadvise` before recovery | It is advice, and reports no page that stays |
| Recover with direct I/O | Not every file system has it, and other readers would still see the cached pages |
| Write the whole last segment again | Correct, but up to 64 MiB at each start of a production service |
| **Write the entries after the `synced` position again** | Chosen. Usually there are none. The bytes are equal, so a torn rewrite harms nothing |

`SystemFile` also refuses writes and syncs after a failed sync, so that no thread can raise `synced` over the hole before the process has ended.

## Other files

| File | Why it needs no change |
|---|---|
| Small files that are replaced | The temporary file is truncated and written again |
| `placed-epoch` | Each marker writes all of it |
| A standby's `index/` | The checkpoint follows its sync, and the replay from the older checkpoint writes the slots again |
| Blobs | A failure discards the upload. A resumed restore writes the whole blob again |
| RocksDB, by its documented design and not tested here | A table file enters the manifest after its sync, and each opening writes a new manifest |

A failed sync of a directory is not modelled. On ext4 and XFS it is a failure of the journal, which stops the file system.
