# `volume unmap --force` waited for a full socket

**Found by** a model tester, with a paused gateway. The command also held the generic netlink mutex meanwhile.

**Cause.** `nbd_disconnect` and `NBD_CLEAR_SOCK` both wait for the lock of a sender whose socket is full. Only a shutdown of that socket releases it, and no process has its descriptor any more.

**Fix.** A shutdown of the other end has the same effect. Each device's socket gets an abstract address with the device's name. If the disconnection takes 1 s, the command copies the descriptors of accepted Unix sockets
with `pidfd_getfd`, and shuts down the one whose peer has that address. The disconnection is already in the kernel then, so no mapper can replace the socket.

**Rejected.** A copy of the socket in the mapper, which may be down or have restarted. `SO_SNDTIMEO` closes a connection that is only slow. A send buffer for all 128 requests would take up to 160 MiB per device from the kernel's reserves.

**Cost.** The command must see the gateway's process, and needs `CAP_SYS_PTRACE`. A socket that release 0.3.0 has connected has no address until its next reconnection.

**Test.** `force_unmap_while_socket_is_full`.
