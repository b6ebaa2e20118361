# Revocation by generation

A certificate's serial was the issuer's time, and a revocation refused the serials below the revoker's time. Unused credentials from a clock that was
ahead therefore survived, unless the authority's serial log named them. That log can be missing: the authority is offline, and may be read-only.

## Options

| Option | Result |
|---|---|
| Fail without the log | [Tried earlier](bugs/revocation-covers-wrong-serials.md). Ordinary revocations failed, and a log that exists may be incomplete |
| Refuse certificates that are dated in the future | Not built. They become valid when their date arrives, and safety would depend on clocks |
| Block the name, and admit each new certificate by a command | Not built. Every later rotation would need the cluster |
| A generation above the time in the serial | Chosen |

The earlier argument that no fix exists was right only while new credentials had to work without any knowledge of the revocation. A certificate with a
future date is identical to one that is issued at that date. So some information must pass from the revocation to the issuer, and the only choice is what
happens when it is lost. It used to pass the other way, and its loss accepted revoked credentials. Now its loss refuses new ones, with a remedy.

The generation is the top 11 bits of the serial, so nodes still compare one number, and no stored list changes. Existing certificates have generation 0,
because Linux cannot set its clock to the year 2255.

## A generation that no revocation has started

A revocation starts the generation after the highest that the controllers or the log know, so unused credentials of a still higher one would survive it.
`--generation` first took a number. A guess produced such credentials, and so did `credentials rotate --generation 1 *.pem` for every name but the revoked one.
It now takes a code with a checksum over the name, the role and the generation, which only `revoke` and `list-revoked` print. That is no secret:
whoever issues credentials has the authority's key, and needs no generation to get access.

## One commit per change

`credentials revoke` and `grant remove` committed the change, and then released the gateway's volumes in further commits. hyper drops a handler when its
client disconnects, and a leader can fail, so the gateway could stay attached. The release is now part of the same command. The HTTP server also sets
`half_close`, with which hyper does not read the socket during a request, so no other handler is cancelled either. Spawning each handler would do the same,
but the tasks would escape the limit on connections.
