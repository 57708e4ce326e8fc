# S2: a captured `CreateAccessKey` gave its sender a new administrator's secret

**How it showed.** The bytes of one `CreateAccessKey` were sent again, after the key that it had made was revoked. The answer held a new key and its secret.

**The cause** and **the fix** are those of [D3](d3-a-late-change-takes-effect-again.md): control now knows the request's ID. Two things are particular to keys.

- A repeat must not get the first answer, which holds the secret. Only another try of the same router's call does. Any other repeat is rejected, and told the key's ID.
- `heatsink keys create` sent no ID. It now signs one, as do all the operator's changes.

**What it cost.** A client that loses the answer can't learn the secret by retrying. It must revoke the key that the rejection names, and create another.
Whoever can capture a request can usually read its answer too, so keys should still be made over TLS.

**Test.** `TestACapturedCreateAccessKeyMakesNoSecondKey`.
