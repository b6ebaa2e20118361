# Listing a snapshot's changes

**Problem.** A stream of 1.6 MB took 3.7 s from a volume of 4 TiB, and 0.1 s from a small one. The store already skips unchanged regions by their bitmaps, but the commands asked for one GiB at a time.
A server accepted no longer query, and NBD's lengths have 32 bits.

These are the medians and ranges of five alternating runs of `snapshot export --base`, in seconds, for 400 changed blocks. The machine was overloaded, and only the first row is a release build.

| Client | 16 MiB | 4 TiB, changes within 16 MiB | 4 TiB, one change per 10 GiB |
|---|---|---|---|
| One query per GiB (0.3.1) | 0.14 (0.10 to 0.19) | 1.73 (1.62 to 2.51) | 2.63 (2.26 to 2.97) |
| Batches of up to 128 such queries (commit 82e96fbe, removed) | 0.14 (0.11 to 0.16) | 1.35 (1.24 to 1.53) | 1.85 (1.72 to 2.01) |
| Queries that reach to the end (chosen) | 0.13 (0.09 to 0.15) | 0.09 (0.07 to 0.10) | 0.25 (0.22 to 0.38) |

**Wrong guess.** We expected batches to gain a factor of 30, and they gained 1.3 to 2.7. Each query reserves 16 MiB of the gateway's memory, which probably admits only a few at once; we did not measure that.

| Way past 32 bits | Verdict |
|---|---|
| NBD's extended headers | The standard one, which would also serve QEMU. It changes every request and reply, and the state that a reload hands over. Not built |
| A metadata context of our own | A gateway of 0.3.1 could not take over that connection in a rollback |
| A command flag of our own, with the upper bits of each length in its state (chosen) | It has no state. After any error, such as an earlier release's refusal, the client returns to one query per GiB |

No message between nodes has changed: a server only accepts a longer query of a snapshot, and still answers with a prefix of at most 64 changed regions.
