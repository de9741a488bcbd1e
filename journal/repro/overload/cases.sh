#!/usr/bin/env bash
# Runs run_overload.py with the settings of one case.
# Usage: cases.sh CASE --installation DIRECTORY --directory DIRECTORY --output DIRECTORY [--control]
set -euo pipefail
name=$1
shift
small=(--shard-count 1 --has-replicas 0)
case $name in
  KB2761)
    record_bytes=200000000
    [[ " $* " != *" --control "* ]] || record_bytes=20000000
    settings=("${small[@]}" --duration-s 25 --broker-count 1 --process-count 1 --thread-count 1 --message-count 1 --mix send:1,insert:1 --pause-ms 200
      --large-per-mille 150 --large-message-bytes "$record_bytes" --large-row-bytes 1000 --random-percent 0 --compression zstd --control
      --recovery-timeout-s 25 --restore-count 1) ;;
  KB2762)
    settings=("${small[@]}" --duration-s 36 --agent-count 1 --thread-count 12 --pause-ms 0 --mix commit:10,insert:5,wait:1
      --transaction-replica-count 1 --schedule 15:kill:kafka-1:14 --restore-at-s 26 --restore-count 2) ;;
  KB2762-partial)
    settings=("${small[@]}" --duration-s 44 --agent-count 1 --process-count 1 --thread-count 32 --pause-ms 0 --mix commit:1 --transaction-message-count 40
      --message-bytes 80 --transaction-replica-count 1 --schedule 10:pause:agent-bus:18,22:kill:kafka-1:20 --restore-at-s 37 --restore-count 2) ;;
  KB2763)
    settings=("${small[@]}" --duration-s 25 --broker-count 1 --thread-count 4 --pause-ms 20 --mix put:2,multipart:4,delete:2,list:1,insert:4
      --schedule '15:kill:agent-objects.*:1' --forbids-untracked 1 --restore-count 0) ;;
  faults)
    settings=(--duration-s 120 --pause-ms 0 --link-mbit-s 100 --large-per-mille 1 --large-row-bytes 2000000 --large-object-bytes 8000000
      --large-message-bytes 1000000 --hot-key-count 200 --max-upload-s 30 --listing-interval-s 2 --restore-count 6 --repeats-restore 1
      --faults agent,agent,agent,agents,leader,coordinators,standby,standbys,disk,broker,broker,primary,replica,failover,minio,link) ;;
  compaction)
    settings=("${small[@]}" --duration-s 170 --broker-count 1 --thread-count 8 --pause-ms 8 --compacted-partition-count 2 --hot-key-count 50
      --state-bytes 12000 --random-percent 50 --mix update:20,create:1,tombstone:1,commit:4,abort:2,insert:4,wait:1 --restore-at-s 70,84,110,140
      --schedule '62:kill:standby-1:8,75:pause:link:6,90:kill:coordinator-.:2,100:wipe:standby-2:1,150:kill:agent-bus.*:1' --restore-count 5) ;;
  *)
    echo "unknown case '$name'" >&2
    exit 2 ;;
esac
exec python3 "$(dirname "$0")/run_overload.py" "${settings[@]}" "$@"
