# An installation succeeded although the gateway's reload had failed

**Found by** a model tester.

**Symptom.** A backup read a snapshot over TLS while the package was installed, so the 0.1.0 gateway refused its reload. The operator then
restarted the servers. All guests of that gateway stalled, and every later reload failed after 60 s.

**Cause.** `systemctl reload` only sends a signal, so `postinst` never saw a failure. The old program completes no request with servers of another node
protocol, and it reloads only without requests in flight.

**Fix.** `postinst` repeats the reload every 10 s until the process no longer runs a deleted file. After 100 s it fails the installation, and says not to
restart servers or controllers. That covers every cause of a failed reload. The upgrade steps say the same.

**Rejected.** The new program could permit the old one to close its TLS connections. A guest that does not reconnect would then lose its disk although
`reload_closes_tls` is false.

**Cost.** The installation waits for the reload. The released program cannot change: if the servers are restarted despite the error, only a restart of the
gateway ends the stall.

**Test.** `fail_installation_unless_gateway_reloads`, with a mock of `systemctl`.
