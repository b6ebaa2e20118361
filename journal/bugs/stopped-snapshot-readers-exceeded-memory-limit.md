# Stopped readers of a snapshot took the gateway beyond its memory limit

**Found by** a model tester, on real processes: 580 MiB resident with 500 stopped readers and a limit of 256 MiB.

**Cause.** An [eviction](../stopped-clients.md) kept the partly sent segment of up to 1 MiB, because reading its remainder again could show half of an atomic write.

**Fix.** A snapshot has no writes, so its reader keeps a copy of the next 16 KiB, and reads the remainder again. The tester's case now leaves 103 MiB resident.

**Open.** The clients of volumes still keep their segment, and stopped clients still get memory in turn: a read behind 200 of them took 60 s.

**Cost.** A resumed reader reads up to 1 MiB more. If its snapshot was deleted meanwhile, a reply of up to 1 MiB now ends the connection too, as a larger one did.

**Test.** `send_same_bytes_after_repeated_evictions_of_immutable_data`.
