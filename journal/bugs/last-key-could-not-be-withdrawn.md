# A provider's last signing key could not be withdrawn

A model testing the guards found it. A provider published `{"keys": []}`, and tokens that were newly signed with its old key still opened calls, also after a restart.

A well-formed set with no usable key counted as a failed fetch. That was meant to survive a provider's mistake, but it guessed, and in the direction that lets a thief in.
The set is now taken as it is, stored, and logged with a warning.

The same kind of mistake: a pipeline or a watch kept its grant until the token expired, which can be 400 days. A grant now refers weakly to the key that signed it, and
counts as expired once that key is dropped. That also replaced the counter by which a connection knew to check its token again.

`guards-05` and `security-10` show both. The older case always replaced one key by another.

Left as it is: a node behind a cut keeps its keys with no time limit, since it must take edits there. And if a withdrawal cannot be stored on a full disk, a restart behind a cut undoes it.
