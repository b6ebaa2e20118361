# A controller recovery ended the token of a disconnected guest, and admitted plain names

**Found by** a model tester. With a current directory and all servers running, the token was refused afterwards, and a plain name was writable.

**Cause.** The token was copied only together with an attachment.

**Fix.** A directory that is proved current restores the token. No replica has to learn of an idle token's end, so any other config only shows that a
token was required: the volume gets a new one that no client has.

**Cost.** In that case plain names stay read-only until the next attach or detach.

**Test.** `keep_token_of_disconnected_guest_only_from_current_directory`.
