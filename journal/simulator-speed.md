# The cost of a seed

A seed cost about 0.43 core-seconds, against 0.18 at 5c46859, so a million needed 120 core-hours. The goal was 0.08 with
the same faults, workload and checks. It was missed: the cost only halved.

## Where the time goes

An average seed simulates 32 s with 840 guest operations, about 12,000 messages and 15,000 disk requests. The median seed
costs 0.31 s and the most expensive tenth has a quarter of the total, so there is no outlier to remove.

| Part, with its callees | Share of samples |
|---|--:|
| `ServerCore::advance` | 42% |
| The memory disk, with the store's compute jobs | 20% |
| Recovery and comparison of replicas for the checks | 12% |
| Inserting into the event queue | 4.5% |
| The history check | 1.6% |

Across these, `memmove` had 9%, the allocator 12% and the zeroing of new pages 5%. No other function had more than 1.6%.

## Steps

The machine was saturated, and consecutive runs of one binary differed by 40%. So the binaries of a comparison ran at the same
time on one core, with `run --seed-count 20 --threads 1`. The ranges are over three cores. The changes to the code leave
every count of 40 seeds unchanged.

| Step | CPU time saved |
|---|--:|
| All changes to the code together | 14 to 19% |
| Of these, a per-thread LIFO cache in front of mimalloc | 6 to 8% |
| `MIMALLOC_PURGE_DELAY=-1`, which keeps freed memory mapped | 5 to 7% |
| Thin LTO and `target-cpu=native` | 5 to 6% |
| The same with profile-guided optimization of the workspace's crates | 27 to 32% |
| Everything | 48 to 49% |

The last two rows compare nearby commits, whose runs differ slightly. Their 20 seeds were among the 120 of the training run.

The other changes to the code were timed only together. These are their shares of the samples:

| Change | Function | Before | After |
|---|---|--:|--:|
| A binary heap of small events replaces a B-tree of whole messages | `schedule_event` | 4.5% | 0.6% |
| An empty task set is not polled | `AtomicWaker::register` | 1.6% | 0.8% |
| The census reuses two vectors | `count_region` | 1.5% | 0.7% |
| The store's `Signal` needs no lock and no allocation | `sleep` | 1.0% | below 0.4% |
| A durable write to the memory disk saves no old version | `write_pages` | 1.7% | 1.3% |
| A read of one page shares it | `MemoryDisk::execute` | 7.1% | no gain |

The compiler options are not in the `simulation` profile: they lengthen each build by more than a run of a few thousand seeds
saves.

## Rejected

| Option | Reason |
|---|---|
| Fewer audits, smaller blocks, larger WALs, fewer table merges | Less coverage |
| No debug assertions or overflow checks | Fewer checks |
| Longer ticks, or fewer echoes and pings, which are 40% of the messages | The simulator would no longer run the product's timers |

## Wrong guesses

- Checksums, digests, data generation and the checks at each step were the first suspects. CRC and BLAKE3 have about 2% each at most,
  and the others less.
- A first build with profile-guided optimization gained almost nothing. Its instrumented build had another LTO setting, and so
  probably other symbol names. The compiler does not warn of that.
