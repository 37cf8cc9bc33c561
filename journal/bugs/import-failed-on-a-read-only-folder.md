# An import failed on a read-only folder

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | Exit code 1 with `Permission denied`, for any user but root |
| Cause | The working copy kept the files' modes |
| Fix | Only their bytes are copied |
| Test | Case `admin-06` |
| Cost | None |
