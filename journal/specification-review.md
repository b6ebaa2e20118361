# Review against specifications

A model that wrote none of the code read it against the NBD protocol, RFC 8446, Linux's I/O rules, openraft's storage
contract and aws-lc's source, and compared every changed test with its predecessor. All findings came from reading. The
regression tests for the lock, the bitmaps and the revocations fail with their fixes removed; the others were run with the fixes only.

## Keeping guests off an import

The manual said "no client may connect" during an import, but all clients of a gateway share its attachment. A guest that
connected could put its writes into a snapshot with the stream's `content_id`, and every later increment would build on that.

| Option | Verdict |
|---|---|
| Read the result back and compare it with the stream | Doubles the I/O, and the guest has already seen half an import |
| A flag in the controller's record | Survives a killed command and needs its own cleanup; the gateway would have to enforce it anyway |
| A token in the export name (chosen) | Ends with the connections and needs no new message. The attachment already excludes other gateways |

A read on the lock's connection, before and after the snapshot, shows that nobody took the attachment by force. The check
for changes since the base now runs under the lock, and so twice if the volume must grow. Two gaps of a few milliseconds remain: between
creating a volume and locking it, and between a failure and its rollback.

## Other faults

| Fault | Fix |
|---|---|
| The TLS port listed no dirty bitmaps: its wrapper inherited an empty default method | The method has no default |
| After a graceful restart without controllers, a revoked NBD client could join an inherited attachment | The successor inherits the list. Waiting for a controller instead would lock out valid clients |
| Before STARTTLS, an option above 64 KiB got another refusal than `NBD_REP_ERR_TLS_REQD` | The reply follows the TLS state |
| A record with more than 16 KiB of content was accepted | Refused |
| The ring keyed buffers by the caller's request ID, so safe code could free one that the kernel was using | The ring has its own keys |
| Without `O_DIRECT`, an `RWF_DSYNC` write could consume the ENOSPC of an earlier writeback and be retried | A separate flush, whose failure is fatal. A file system that accepts `O_DIRECT` but buffers anyway is not detected |

## Checked and kept

- Node connections send no alerts, and refuse a fragmented key update. Both ends are nodes, and every end of a stream is
  an error that drops a partial frame, so truncation delivers nothing.
- The controller does not store openraft's committed index. A leader acts only after an entry of its own is applied, and
  the API confirms leadership before it reads. openraft purges the log only after the snapshot is durable.
- Without CPU jitter, aws-lc seeds from the kernel and mixes in RDRAND where it exists, as it does by itself on virtual
  machines with snapshot detection. It loses an independent source and the RDRAND input to each request. A test crate showed that
  `cargo install --path` reads `.cargo/config.toml` and `--git` does not, so such a build is only slower to start.

## Checks that had become weaker

| Check | What it let pass |
|---|---|
| The simulator's durability check, unless it audited | A redirected write whose data was not durable |
| The simulator's healing | Any timeout for which the controller allowed a lossless recovery, even without injected damage, and a lossy one if only another replica on the sole member's server was damaged |
| The store's corruption property | Another replica's data in a replica that is no clone |
| The store's crash property | Allocated regions that were never written |
| The soak's bit flips, and the leak test of aborted rebuilds | They skipped the slot files |

With the stricter checks, seeds 1 to 12,000 of the simulator pass. With redirected writes made non-durable, 30 of 40 seeds fail.

Adopting only the head's versions after a forced recovery (e135ceb) loosens nothing: a block that it leaves out is a hole in the model,
and any replica that then has data there fails the comparison.
