# Block devices

With `nbd-client`, a gateway's crash aborted ext4's journal, and a device could not grow. The statements about the driver come from `drivers/block/nbd.c` of Linux 6.1.

## Who reconnects

| Option | Assessment |
|---|---|
| A proxy per device, which replays requests as QEMU does | Not built. It adds two copies and two wake-ups to each request, and its own crash needs the kernel's reconnection anyway |
| A process per device that supplies sockets | Not built. It needs a unit and stored arguments per device |
| **One process without state** | The device's backend identifier holds its URI, so sysfs lists all that a new process needs. The driver also compares the identifier on each reconfiguration, so a reused device number cannot get another volume's socket |

The URI has a token, because a plain name belongs to one process. When a gateway refuses it, the mapper keeps retrying instead of failing the requests: a wrong guess that a refusal is final would abort a file system.

## Resending without a request timeout

The driver resends a request of a failed socket only when that request's timer expires, after 30 s by default. The obvious setting, a timeout of a few seconds, also closes connections that are merely slow.
A throttled volume would then resend the same writes again and again. With a timeout of 0 the driver never closes a socket, but its timer still resends requests whose socket was replaced,
and `queue/io_timeout` sets that timer separately. The cost is one kernel log line per request and 2 s of waiting.

## Growth

The gateway refused requests beyond the size that a connection had negotiated. Replacing the socket would solve that, but a restarted mapper has no descriptor with which to close a healthy one.
An open connection now follows the volume's size. Polling for the size was rejected: with 40,000 devices it would be most of the controllers' load.

## Flushes

Every answered write is durable, so the device declares no write cache. That saves a round trip per `fsync`; its gain was not measured.
