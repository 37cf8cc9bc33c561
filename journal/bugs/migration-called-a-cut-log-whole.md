# The migration called a log that was cut short whole

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | Exit code 0, and 397 of 800 acknowledged adds were missing |
| Cause | The only test was the old build's backup. That build makes up for a damaged log from its peers, and forgets that it had one |
| Fix | The old nodes cannot reach each other until each has been asked for signs of damage. Any sign needs `--give-up-the-rest` |
| Test | Cases `tools-07` and `tools-11` |
| Cost | A damaged folder is refused even if all its edits had spread, since nothing shows that |
