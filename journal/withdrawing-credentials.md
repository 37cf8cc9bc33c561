# Withdrawing a credential

## The problem

Only a new secret ended a leaked credential or signing key. That took every node down, and ended every session.

## Options

| Option | For | Against |
|---|---|---|
| A list in the cluster map | One command, and no node is forgotten | It needs a majority, so a region that is cut off cannot be protected. A restore would bring withdrawn credentials back |
| **A file on each node, read on SIGHUP** | Works behind a partition, and as certificates do. No new format | The operator must reach every node |

A credential is named by the SHA-256 of its header and claims. Its `jti` would not do, as it is optional. Nor would a hash of the whole text: the holder of a token with an ECDSA signature can compute a second valid signature.

Signing keys are numbered derivations of the secret, so there is no new secret to hand out, and the file is not confidential. Number 0 is the key of earlier releases.

Every operation already asks whether its grant has expired. With the file, that also compares two numbers, and looks in the list only after a reload. Without it, nothing is hashed.

Both fields of the file must be given. With defaults, a file that a failed template had left empty would have brought key 0 back.
