# Admitting a rebuild's chunks

## Problem

With [the floor](rebuild-floor.md), `storm-zones` had a p99 ratio of 2.14 at 2.46 times its limit, and 47 machines took 8.6 times theirs. Above the floor, a chunk had to return within 0.5 ms
of the path's least round trip, so any jitter left only the floor. Under a CPU quota the p99 rose 20 times.

## The rule

A chunk is timely if it returns within the round trip that guests have without a rebuild, plus a fifth. The echoes that find slow servers supply that reference.
Chunks are spread over the round trip, probes run only while the window cannot grow, and chunks and receipts wait for the CPU quota.
