# Grants, rotation and revocation

## What was missing

Certificates carried a role but never expired and could not be revoked. Any gateway could attach any volume. Reading the
primary's front end showed a larger gap: it compared only the attachment generation that the gateway claimed. Any gateway
could skip the controller, claim generation 2^64 - 1, and so take a volume and fence every later attachment for good.

## Enforcing grants at servers

| Option | Result |
|---|---|
| Grants in the gateway's certificate | Each change needs a new certificate, and removal needs a revocation |
| A token signed by the controller | Needs a signing key in the replicated state, and an expiry, so a clock |
| The list of grants on every server | A second list to keep in sync |
| **The attachment in the volume's config** | Servers already get it. One comparison per request |

The cost: a gateway's first request can arrive before the config, and is retried after 10 ms. Generations come from the
revision counter, so a server can tell "not yet" from "no longer" without more state. 2,000 simulator seeds pass with it.

Answering an ungranted `GetVolume` with `VolumeDeleted` was the first plan. A deposed leader that does not know the grant
would then end a valid attachment, so `NotGranted` carries a revision, and the gateway ignores an old one.

## Revocation

| Option | Result |
|---|---|
| CRL files | The operator must reach every machine during an incident, and the authority needs a database of serials |
| Short lifetimes with automatic renewal | Puts the authority's key on the controllers, and an outage of them expires the cluster |
| **A minimum serial per holder, in Raft** | The serial is the time of issue, so a lost file can be revoked by name. One entry per holder |

Sending the whole list at each change would be about 70 KB to each of 2,400 nodes, for each of 2,400 rotations (estimated). So
entries carry the version in which they changed, and a node asks for what it lacks.

Revoking the old certificate as a separate step fails both ways: too early stops the node, and forgotten leaves the key valid.
So a rotated certificate is marked, and the leader revokes its predecessors when a handshake first shows it. Treating every
newer certificate so was rejected: issuing `admin` a second time would lock out the first holder.

TLS 1.3 cannot change the certificate of a connection. Proving the new key inside the old session would avoid the reset, but
is a protocol of our own. The reset costs at most a failover: in one run of the rotation test, which replaces
every node's certificate twice under 300 requests/s on a busy shared machine, the longest stall was 20 ms.

Servers and gateways do not store the list. A restarted server runs no replica until it has registered, and the list arrives
first. The remaining way in was to dial it with a revoked controller's key, so no listener accepts that role now.

## Expiry

The clock tests move nodes by 20 years, which any real lifetime fails. Local clusters therefore issue for 100 years, and the
command line for two. Certificates are valid from 1975, so only a clock that is far ahead refuses one. Safety still needs no clock.

## Stored controller state

Snapshots stay postcard. A self-describing encoding would make added fields free, but not moved or reinterpreted ones, and
it repeats field names for each of 40,000 volumes; this was not measured. The fixture contains a snapshot, so a change that
forgets the migration in `docs/development/disk-format.md` fails a test.

## Clones

A clone first inherited the grants of its source, for convenience. Every gateway that could read a shared template could
then use every tenant's clone of it. A clone now starts without grants, and a prefix pattern covers a build farm's clones.

## A rotation during a handshake

The rotation test once waited in vain for a server's revocation. That server had reloaded its credentials while it was redialing the
leader. Only established connections were closed at a rotation, so the leader never saw the new certificate. The dialing task now
compares the serial from before its handshake.
