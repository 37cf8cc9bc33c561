# Credentials that fail closed, and nodes that no web page can use

5 January 2027. No request had got past its credential, but the credentials gave away too much. The key that the login
service holds could mint an admin. A credential with no prefix, or an empty one, covered every list, so one unset variable in that
service opened all households. An `exp` in milliseconds lasted for ever. And any web page could write to the demo.

The options were weighed on paper. Only the chosen ones were built, and nothing here was timed.

## A key that mints less

| Option | Why not |
|---|---|
| A `kid` header that names the key | Every minter must set it, and the default of every JWT library is to leave it out |
| A public key for the login service | Nodes would need a further file, for a service that is trusted with every household anyway |
| **Two HS256 keys from the secret, tried in turn** | Chosen. The signing key goes first, so a household's request costs one HMAC as before, and an admin's two |

The signing key kept its old derivation, and the wide key is the new one. The other way round, a key that had already been
handed out would have stayed an admin's.

A thief of the signing key can still mint for one prefix after another, and so reach any list. What it has lost is members,
backups, vouching and accepting a loss.

## Mistakes

Width must now be asked for, with `all_lists`, and absence means nothing. `Grant` has private fields and one constructor that
both minting and opening go through, so the command refuses what a node would.

For `exp`, a fixed upper date would catch a time in milliseconds, but not a *lifetime* in milliseconds added to a time in
seconds, which turns a day into 2.7 years. So the bound is 400 days from the node's clock. An hour that was turned into 41 days
still passes: nothing tells it from a credential that was meant so.

## Web pages

| Option | Why not |
|---|---|
| Demand `application/json` | It breaks `curl -d` and admin routes with no body. It does nothing against a name that is rebound to loopback, where the page needs no preflight |
| Allow only configured `Host`s | It breaks port forwards and container names, which no page can abuse |
| Tell browsers by `User-Agent` or `Sec-Fetch-*` | A page can set the first in some browsers, and the second is not sent to a plain HTTP name |
| **Refuse foreign dotted names, foreign origins, forms and embedded requests** | Chosen: `security/src/browser.rs` |

A name without a dot is let through, since containers use such names and no site on the internet has one. A neighbour on the
local network could claim one, and so could read through a browser; it cannot write, since that origin is refused.

**A near miss:** the gRPC port looked safe, as browsers speak no HTTP/2 in the clear. But while a node waits for `init`,
that port takes HTTP/1 too. It has the same check now.

## Removed nodes

A removed name already stayed out, on any disk. Two ways back remained. The map forgot a name after 1,024 later removals, and now
keeps it for good. And a machine that had been replaced could, once emptied, replace its replacement:
see [cluster identity](cluster-identity.md#old-machines).
