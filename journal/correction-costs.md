# What the corrections after 0.3.0 cost

Several corrections add reads or system calls. Commit 5e4eaa16 and release 0.3.0 (commit 7eea42ae) ran alternately, three times each and without a warmup, on an AMD EPYC
virtual machine with 32 cores and ext4. The comparison covers all commits between them, so it isolates none. [Performance](../docs/performance.md#a-filled-volume) has every run of the times below.

| Correction | Measurement | 0.3.0, median | 5e4eaa16, median |
|---|---|---|---|
| [A returning replica reads all its blocks](bugs/returning-replica-kept-old-damage.md) (095891f4) | Start to `healthy`, 4 GiB, 4 KiB missed | 0.30 s | 1.87 s |
| | The same, 10 MiB missed | 0.80 s | 2.17 s |
| | 1,000 replicas of 64 KiB, planned stop | 0.79 s | 7.87 s |
| | The same, crash | 1.21 s | 8.29 s |
| A backup authenticates inherited objects (b073e7d2) | Incremental backup of 4 GiB, 10 MiB changed | 0.25 s | 0.72 s |
| A learner reads back its table (040e7e09) | Rebuild of 4 GiB | 5.7 s | 6.9 s; the ranges overlap |
| The gateway polls for closed connections (347412bd) | 4 KiB writes/s over four connections | 33.2k | 32.8k; the ranges overlap |
| An import reads its input twice (08907c5d) | Import of a cached file of 4 GiB | 15.2 s | 15.8 s; the ranges overlap |

- The 1,000 replicas hold only 62.5 MiB, so the amount of data does not explain their 7 s. Each now needs a rebuild session instead of a rejoin from the log. That is the likely cause, but it was not profiled.
- The modelled fleet restart of 1.56 and 5.11 hours left the manual, because the model's catch-up copies only the missed bytes and reads nothing else.
- `scripts/bench storm-fifo --window 15s --volume-size 64MiB` verified every block in three runs of 5e4eaa16. No other build alternated with it. In an earlier comparison, a44dfd88 had p99 ratios of
  1.75, 1.73 and 1.67 and a median time ratio of 1.35, and ca7fcc2 had 2.18, 2.07, 2.27 and 1.53.
- Not measured: a return under guest load with filled volumes, a repository in S3, an uncached import, `backup prune`, a backup's memory, large requests and NBD over TLS.

## Further figures of those runs

The data path ran as `tervol-harness data-path --runs 1 --duration 2s --size 512MiB --workloads read-latency,random-read,write-latency,random-write`, with each commit's own harness.

| Figure | 0.3.0 | 5e4eaa16 |
|---|---|---|
| Disk reads of the returning server, 4 KiB missed, MiB | 448, 448, 448 | 4,607, 4,607, 4,605 |
| The same, 10 MiB missed | 499, 498, 497 | 4,668, 4,665, 4,680 |
| The same with `catch_up_skips_old_blocks` | | 522, 517, 515 |
| `volume verify`, s | 4.6, 5.2, 7.1 | 5.8, 6.2, 4.5 |
| 4 KiB write at depth 1, p99, µs | 715, 792, 726 | 773, 1,090, 752 |
| 4 KiB read at depth 1, p99, µs | 321, 360, 294 | 326, 347, 330 |
| CPU time per write at depth 1, µs | 2,027, 2,129, 1,906 | 2,067, 2,444, 1,996 |
| CPU time per read at depth 1, µs | 663, 714, 630 | 697, 745, 689 |
| CPU time per write at depth 128, µs | 160, 159, 148 | 159, 161, 158 |
| CPU time per read at depth 128, µs | 38, 47, 34 | 41, 42, 41 |

## The later corrections

Commits 5ecdd8ed and 5c3fc402 ran the script alternately on the same kind of machine. Between them, a promotion began to wait for its members' logs, and an import for its primary.

| Figure, s | 5ecdd8ed | 5c3fc402 |
|---|---|---|
| Rebuild of 4 GiB | 4.9, 6.3, 6.7 | 7.6, 11.4, 5.1 |
| `volume verify` | 5.0, 5.5, 6.5 | 8.8, 7.8, 4.5 |
| Start to `healthy`, 4 KiB missed | 1.77, 1.75, 1.94 | 2.21, 1.80, 1.54 |
| The same, 10 MiB missed | 2.19, 2.36, 2.30 | 2.18, 2.26, 2.38 |
| Import of 4 GiB | 15.3, 18.3, 17.3 | 13.7, 8.0, 18.2 |
| Full backup | 12.4, 6.0, 5.8 | 5.8, 5.8, 9.3 |
| Incremental backup | 0.78, 0.72, 0.71 | 0.74, 0.70, 0.77 |

All ranges overlap. The two slow rebuilds followed the two fast imports, so a limit of the virtual disk's throughput may explain them, which was not checked. The volume had no guest,
so these runs do not show the wait for a lagging learner.

## The last corrections

Commits 0a4bcd03 and cee67421 ran alternately, three times each, on the same kind of machine. Between them, the controller began to wait longer for a silent primary, and the gateway to keep memory for each volume's next large request.
The commands were `tervol-harness data-path --runs 1 --duration 2s --size 256MiB --workloads large-write,large-read,random-write` and `tervol-harness failover --faults pause --runs 2`.

| Figure | 0a4bcd03 | cee67421 |
|---|---|---|
| Longest stall after the primary's pause, ms | 167, 161, 164, 161, 164, 160 | 211, 236, 226, 226, 238, 216 |
| 1 MiB writes/s | 882, 792, 788 | 813, 731, 780 |
| 1 MiB reads/s | 1,276, 1,162, 1,149 | 1,422, 1,028, 1,177 |
| 4 KiB writes/s | 44.7k, 39.1k, 43.3k | 39.9k, 39.6k, 39.0k |

Only the stalls' ranges do not overlap. Both kinds of write have a lower median, by 2% and 8%. Requests over 2 MiB and the sweep's table read at a start were not measured.

Commits 186438b8 and c4e9748c then ran the same commands. Between them, the catalog got its closed gaps, and the gateway its deferred reads.

| Figure | 186438b8 | c4e9748c |
|---|---|---|
| Longest stall after the primary's pause, ms | 244, 220, 227, 237, 236, 229 | 229, 215, 230, 245, 232, 229 |
| 1 MiB writes/s | 786, 797, 676 | 762, 684, 694 |
| 1 MiB reads/s | 1,066, 1,268, 866 | 1,200, 1,154, 1,138 |
| 4 KiB writes/s | 37.3k, 36.2k, 36.0k | 31.3k, 36.7k, 34.5k |

All ranges overlap. Both kinds of write again have a lower median, by 12% and 5%, which three runs cannot separate from noise. The volumes had no snapshot, so these runs do not show the closing of gaps.

## The script

It needs fio, jq, a release build, and a file from `head -c 4G /dev/urandom >/var/tmp/input.raw`. Read that file once to cache it, and run the script with bash in the checkout.

```bash
tervol=$PWD/target/release/tervol
directory=$(mktemp --directory --tmpdir=/var/tmp)
trap '"$tervol" cluster down --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT
"$tervol" cluster up --directory "$directory" --servers 4 >/dev/null
export TERVOL_CONFIG=$directory/client.toml
export TERVOL_BACKUP_REPOSITORY=$directory/repository TERVOL_BACKUP_KEY_FILE=$directory/key

time_command() {
  local start_time=${EPOCHREALTIME/./}
  if "${@:2}" >"$directory/output" 2>&1; then
    echo "$1_ms=$(((${EPOCHREALTIME/./} - start_time) / 1000))"
  else
    echo "$1 failed: $(tail -c 150 "$directory/output")"
  fi
}
query_volume() { "$tervol" volume show db --json | jq -r "$1"; }
wait_for_health() {
  local deadline=$((SECONDS + 60))
  until [[ $(query_volume .health) == "$1" ]]; do
    ((SECONDS < deadline)) || return 1
    sleep 0.02
  done
}
get_pid() { jq -r ".nodes[] | select(.name == \"$server\").pid" "$directory/cluster.json"; }
write_blocks() {
  fio --name=change --ioengine=nbd --uri="$("$tervol" volume uri db)" --size=4g --iodepth=32 --refill_buffers \
    --randseed=$RANDOM --rw=randwrite --bs=4k --io_size="$1" >/dev/null || echo "fio failed"
}
kill_backup() {
  server=$(query_volume '.primary as $primary | [.replicas[].server | select(. != $primary)][0]')
  kill -KILL "$(get_pid)"
  write_blocks "$1"
  sleep 2
  wait_for_health degraded || echo "The volume is not degraded"
}
start_server() { "$tervol" cluster start-node --directory "$directory" "$server" && wait_for_health healthy; }
remove_server() { "$tervol" server remove "$server" && wait_for_health healthy; }
measure_return() {
  time_command "$1" start_server
  awk '$1 == "read_bytes:" { print "read_mib=" int($2 / 1048576) }' "/proc/$(get_pid)/io"
}

time_command import "$tervol" volume import db /var/tmp/input.raw
wait_for_health healthy
for missed_size in 4k 10m; do
  kill_backup $missed_size
  measure_return return_$missed_size
done

time_command backup_init "$tervol" backup init
time_command backup_full "$tervol" backup create db --name full
write_blocks 10m
time_command backup_incremental "$tervol" backup create db --name incremental

kill_backup 4k
sleep 3
time_command rebuild remove_server
time_command verify "$tervol" volume verify db

# 0.3.0 has neither option.
if "$tervol" backup create --help | grep -q no-verify-base; then
  write_blocks 10m
  time_command backup_unverified "$tervol" backup create db --name unverified --no-verify-base
  kill_backup 10m
  sed -i '1i catch_up_skips_old_blocks = true' "$directory/config/$server.toml"
  measure_return return_skipping
fi
```
