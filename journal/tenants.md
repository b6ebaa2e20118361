# Tenants

**Problem.** A team or a CSI driver needed `admin`, which can purge every volume, and `read-only` lists them all.

| Option for the set of volumes | Assessment (only the last was built) |
|---|---|
| The gateways' grants | Patterns can overlap, so a volume would count for several quotas. A grant by name ends with its volume, and "already exists" reveals a foreign name |
| An owner in each volume's record, and one namespace per tenant | Export names, grants, servers' headers and the controller recovery all identify a volume by its name |
| The prefix `NAME.` | Sets are disjoint, a name alone decides, and a recovery keeps the ownership. `socket_isolates_users` already had this rule. An existing volume must be cloned, or deleted and restored, to join a tenant |

**One check.** A middleware has the list of permitted routes, so a new route is refused until it is added. It decides on names before it reads any state. It parses a body with the
handler's own type: looking up a JSON key would miss that serde also accepts a struct as an array. Lists are filtered before they are paged, because an empty page or `next_after` would reveal the rest.
Events are refused entirely, because their free text names other volumes.

**Quotas** are a precondition of every command in the state machine, so concurrent requests cannot exceed one together. The leader runs the same function to name the cause.
Usage is computed, not stored: one pass over the tenant's volumes and all retained items. Retained items count, or creating, filling and deleting would take unbounded space.

**Left out.** IDs come from one counter, and so show how often the cluster changes. Hiding that would need a translation of IDs in every message.
