# Security: signed credentials, checked at the door

## The problem

One household must not touch another's list, and there are forty million households. So credentials must be minted by
the million, by a service that is not ours, and checked for each of 1.2 million operations a second.

## Options

- **Users and roles kept in the store**, as etcd has them. They can be withdrawn, but each check needs a lookup, and a
  region that is cut off would have to refuse edits or go by old rights.
- **A certificate for each client.** Free for each request, but a backend that serves many households would need a
  connection for each, and browsers handle them badly.
- **Signed credentials.** No state, and they work behind a cut. They cannot be withdrawn, only left to expire.

We chose the last, as JSON Web Tokens rather than a shorter format of our own, so that any language can mint them.
HS256 rather than a public key, because every node holds the cluster's secret anyway.

There are two keys since [credentials were narrowed](narrow-credentials.md).

## Where the check is

The signature is checked once for each HTTP request or gRPC call. A pipeline is one call, so its operations pay only
for comparing an expiry, a right and a prefix (`node/src/guard.rs`).

A pipeline with an expired credential is let in, and each of its operations is refused. Refusing the stream looks
simpler, but a client cannot tell a refused stream from a broken one, and would report `unknown` for edits that
certainly never ran.

Both defaults are closed: a path that the guard does not name needs an admin, and a handler that forgets to bring its
caller to the door is refused there.

## One switch

TLS between nodes, TLS for clients and credentials come together or not at all. Credentials without TLS can be read
off the wire, and TLS without credentials lets anyone in, so neither half is worth a setting.

## Cost

With TLS and credentials, the peak's mix took 0.5%, 10% and 3% more of the nodes' CPU in [three runs of `b893394`](reports/in-turn.json), when nodes still spoke TCP to each other.
