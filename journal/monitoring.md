# Monitoring

The problem: an operator could not tell from `status` whether data was safe, the metrics were untyped numbers without latency,
a refused stale session was only a counter, and a browser cannot use an API that needs a client certificate.
Options marked "not built" were rejected by reasoning, not by measurement.

## How a browser authenticates

| Option | Verdict |
|---|---|
| Import a client certificate into the browser | Not built. It needs PKCS#12, trust in the cluster's authority and a new import at each rotation. Only the leader answers, so a bookmark breaks |
| A second listener with a password | Not built. A second kind of secret, outside roles and revocation |
| A loopback proxy in the client (`tervol web`) | Chosen. The controller gains no port and no credential type, and the client already finds the leader |

The token is in the path, not in a cookie: browsers send a cookie to every port of 127.0.0.1, including other users' servers.

## Rendering

The controller renders HTML and SVG, and the page reloads itself. A script would allow smoother plots, but needs a second toolchain
and a weaker content policy. With 2,400 servers and 1,000 volumes a page is 411 kB; copying the state holds the core's lock for
2.1 ms, and rendering takes 3.0 ms on another thread (one run of `cargo test -p tervol-controller --test core render_every -- --nocapture`).

Found only in the browser: the middleware that converts rejections to JSON replaced every response that was not JSON, so the first
screenshot showed `{"malformed_request":{"reason":"200 OK"}}`. The test that checked only status codes had passed.
Rounding the plots' time axis up to whole minutes left half of each plot empty; it now spans the history that exists.

## Stale pages

Having no script was the wrong choice. A browser displays the old page while a reload is pending, so a green "Safe" outlived the
controllers by 11 to 15 s, and a hung `tervol web` indefinitely. Each reload also reset the focus, which rules out a search field.

| Option | Verdict |
|---|---|
| A short timeout in `tervol web` | Not built. It covers neither a hung proxy nor a paused page |
| A delayed CSS animation that reveals a banner | Not built. Reloads would still reset the focus and the scroll position |
| One inline script that fetches the same HTML and patches the DOM | Chosen. The content policy allows only its hash, and it needs no toolchain |

The style sheet shows the page as stale unless the script marks it as current, so a blocked script cannot leave it green.

## Latency

A histogram is an array of 26 plain counters, because the cores are single-threaded and deterministic. A request costs a hash-map
insert and removal and a binary search; the server uses the time that its core already has, and the gateway reads the clock once.
That cost was not measured by itself. Servers put the difference since the last heartbeat into the next one, and an idle server omits
it. The leader thus has true cluster-wide quantiles, which it could not compute from per-server percentiles.

No metric has a volume label: at 40,000 volumes, two histograms each would be 2.2 million series. Alerts give counts, and the runbook
sends the operator to `status` for names. "A volume is degraded for 30 minutes" is always true in a large cluster, so that alert also
requires that no promotion happened.

## Refused stale sessions

One test makes a server refuse 3,822 messages of one old session, so an event per message would flush the log. A server reports each
session in its heartbeats for 10 timeouts, and the replicated state remembers the last 16 per volume, so a new leader logs no duplicate.
The counters also count messages that overtook the start of their session; the server reports only sessions that its config shows as ended.

Creating 10,000 volumes writes 20,000 events and pushes every promotion out of the log, so each replica also stores its own proof.

## Command times

The guess was that `volume list` would be the worst at 10,000 volumes. It takes 151 to 243 ms. The two real findings:

- **Every command took 48 to 78 ms, even with 10 volumes.** Callgrind put over 85% of 430 million instructions in the TLS library's
  collection of CPU jitter. With its documented switch to seed from the kernel (002fcf1), `status` fell from 49, 49 and 57 ms to 11 ms
  (10 volumes, one run) and 14 ms (10,000 volumes, one run) on the same machine. The switch is in `.cargo/config.toml`, so a build
  that does not read that file keeps the library's default.
- **`rebalance` took 203 s.** Each round starts at most two moves per server, and the client paused 200 ms between rounds, while a
  move of an empty volume takes 20 ms. The pause is now four times the round's own duration, from 10 to 200 ms (1bbc035): 67 s.
  One run each, on one 8-core machine, and other commits lie between the two: `drain`, which this change does not touch, went from 22 s to 12 s.
  With real data the copy dominates and the pause does not matter.
