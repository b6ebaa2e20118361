# vhost-user-blk

## Which parts of rust-vmm

| Option | Result |
|---|---|
| `vhost-user-backend` | It has its own threads, which adds two wake-ups per request, and it refuses `GET_INFLIGHT_FD` |
| `BackendReqHandler` of `vhost`, on a thread per connection | It blocks, cannot send `CONFIG_CHANGE_MSG`, and keeps the negotiated features private, so a reload could not keep the connection |
| The message types of `vhost`, with `virtio-queue`, `vm-memory` and `virtio-bindings` | Chosen. One task on the volume's shard serves the messages and all queues, without a lock |

The tests use three frontends that are not ours: that of `vhost`, libblkio and QEMU.

## Requests in flight at a crash

After a disconnect, QEMU continues each queue at `used_idx`. With completions out of order, that repeats answered requests, whose descriptors
the guest has reused, and loses others.

| Option | Result |
|---|---|
| Publish completions in order | A read would wait for an earlier slow write. Kept only for drivers without `EVENT_IDX` |
| The protocol's `INFLIGHT_SHMFD` | QEMU 7.2 does not migrate that buffer. Evacuating a hypervisor whose gateway is dead would replay the wrong descriptors |
| Reorder the available ring | The driver owns it |
| Keep the heads in the unpublished entries of the used ring, and their end in `avail_event` | Chosen. The device owns both, and they migrate with the guest |

The entry for the n-th request is free when it is taken: the driver has at most a queue's size outstanding, so it has consumed entry n minus that size.
A completion swaps two entries with three stores, and a test recovers after each of them. The record assumes that only a gateway has served
the ring, so a running guest cannot move in from another vhost-user backend.

It also makes a reload simple: a vhost-user connection needs no draining, and is passed on even while its volume is unavailable.

## One socket per volume

A socket for every granted volume would be 40,000 on each hypervisor. A list in the configuration needs a reload for each guest, and a
command to the gateway needs a protocol and a state that survives a crash. The directory is that state: the gateway listens on every
entry in it. `tmpfiles.d` can therefore create sockets too.

## Smaller decisions

- A written block is copied once, before its checksum. Sending from the guest's memory would let a guest break its own checksums, and resends would differ.
- A truncated memory file raises SIGBUS, which would end all guests of the hypervisor. Requiring sealed files would exclude hugetlbfs. A handler replaces the
  mapping, and the connection closes before anything that was read from it is written.
- The kick eventfd is never read: epoll reports each write to it as an edge. That saves one system call per wake-up.
- QEMU's handler of a config change uses a pointer that is set only while the device runs. A resize is therefore reported only after 0.5 s without a message.
- Wrong guess: that a socket which tokio reports as readable has data. The probe of `volume socket` attached the volume as a writer, and the real client
  became read-only. The test with libblkio found it.
- A full disk fails the write. Holding it, as QEMU does for NBD by pausing the guest, would block QEMU in `GET_VRING_BASE`.

## Against NBD

`TMPDIR=/dev/shm tervol-harness frontends --turns 2` on an idle 32-core AMD EPYC virtual machine, without polling: checked 4 KiB requests to one volume on three servers,
from libblkio and from our NBD client in alternate seconds. Medians of three runs in µs, NBD first. The latency of a batch is that of its last request, and CPU time is per request.

| Requests | p50 | p99 | Gateway CPU | Client CPU |
|---|---|---|---|---|
| One write | 480, 467 | 810, 745 | 103, 99 | 22, 17 |
| One read | 375, 361 | 691, 643 | 95, 89 | 22, 15 |
| 32 writes | 1,257, 1,179 | 1,775, 1,827 | 10.7, 10.1 | 3.7, 2.3 |
| 32 reads | 709, 692 | 1,157, 1,174 | 8.5, 8.5 | 3.0, 2.0 |

The gain is small, and in one run the single read was 1% slower. Both protocols wake the gateway twice and the client once per request, and both copy the
data once in the gateway. This NBD client is also much cheaper than QEMU's, whose block layer and thread vhost-user bypasses. That part needs KVM, and is not measured.
