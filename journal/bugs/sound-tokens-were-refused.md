# A provider's sound tokens were refused

Two models found these, one testing real deployments and one the libraries.

| The token | Cause | Fix |
|---|---|---|
| Over 8 KiB, for a user in 150 groups | A limit that no document named | Only the limit on a request's head is left. A long token is not kept by its connection |
| Its `kid` names two keys | Only the first was tried | All are |
| `alg: Ed25519` | The JWT library knows only `EdDSA` | We read the header, and the library checks the signature |
| The key's modulus begins with a zero byte | ring refuses that | Zeros are stripped |
| Any, at a node that cannot reach the provider and lacks the key | `unauthenticated` is final, so no client asked the next node | `no_replica`, since that node cannot know |

A bad signature now also asks for a fetch, since a provider may change a key under its old `kid`.

`reports-06` and `callers-11` show them. The last line of `security-09` expected `unauthenticated` from a node that has no keys and no provider. It now expects `no_replica`, and a message that names the provider. A model that had not written the change asked for the second half.
It also found that a new key under an old `kid` still got `unauthenticated` there (`afterfix-15`).
