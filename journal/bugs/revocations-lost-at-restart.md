# A restarted server or gateway accepted revoked credentials

**Found by** a model tester. A server that restarted while the controllers were down completed a handshake with a revoked gateway. A restarted gateway
did the same with an NBD client, and the command line always trusted a revoked controller.

**Cause.** Only the controllers stored the list.

**Fix.** `RevocationStore` keeps a copy, which each process loads before its first connection. Nodes write it on a thread of their own, so a stalled disk
delays neither I/O nor enforcement. API responses carry the list's version, and the command line fetches the list when that differs from its copy.
The copy is bound to the authority, because serials are times: another cluster's entry for `controller-1` would refuse valid credentials for good.
It has a checksum for the same reason. A damaged copy is logged, ignored and replaced.

**Cost.** One more request for the first command after each revocation. The gateway's unit has a state directory. A process that crashes before its
copy is flushed, or that never received a revocation, still learns it only from the leader.

**Tests.** `refuse_revoked_gateway_after_restart_without_controllers`, `refuse_revoked_nbd_client_after_gateway_restart_without_controllers`,
`refuse_revoked_controller_in_later_command` and `restore_only_intact_list_of_trusted_authority`.
