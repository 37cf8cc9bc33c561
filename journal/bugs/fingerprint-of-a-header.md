# A withdrawal by the manual withdrew nothing

Found by a model adopting Trellis by its manual.

**How it showed.** The manual keeps a credential as `Authorization: Bearer …`. For that file `--fingerprint` printed a wrong fingerprint, the node logged `withdrawn=1`, and the credential still wrote.

**Cause.** Any text with two dots was hashed.

**Fix.** The command reads the header, refuses what does not decode as a JWT, and shows the claims. Two credentials minted in one second were also the same text, so each now has a random `jti`.

**Test.** `security-15`, `a_saved_credential_has_its_own_fingerprint_or_none`.
