# After a recovery, `controller add` made nodes and clients forget the controllers

**Found by** a model tester. Added controllers had replaced the first three, and had then founded a recovery. After one more addition, clients and
restarted nodes knew only the newest controller.

**Cause.** The leader publishes only the added controllers, and each nonempty list replaced the stored one. The founders of a recovery do not count as
added.

**Fix.** Clients get the API addresses of all members. The leader does not know its founders' node addresses, so after a recovery it marks its list as
partial, and nodes add it to theirs.

**Cost.** While a founder of a recovery remains, nodes also keep the addresses of removed controllers, up to 32.

**Test.** `keep_addresses_that_partial_update_omits`.
