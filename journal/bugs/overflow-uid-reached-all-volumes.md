# A gateway that ran as `nobody` in a user namespace isolated no user

**Found by** a model tester. With `socket_isolates_users`, a user of the host read and wrote another user's volume.

**Cause.** `SO_PEERCRED` reports each user that the gateway's namespace does not map as the overflow UID, 65534. That was the gateway's own UID, which gets no filter. With another UID, all those users counted as `nobody`.

**Fix.** Unless the namespace maps every UID, a client with the overflow UID gets no export.

**Cost.** A client that really has that UID in such a namespace is refused too, because the kernel reports the same for it.

**Test.** `refuse_overflow_uid_in_user_namespace`. `confine_user_to_its_volumes` now uses `daemon` instead of `nobody`, so that it also passes in a container with a user namespace.
