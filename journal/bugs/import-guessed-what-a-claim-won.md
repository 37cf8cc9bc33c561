# An import guessed what a claim had won

| | |
|---|---|
| Found by | A model testing the new import |
| How it showed | An add after a claim and a removal stayed out. After add 2, change -1, add 1 and a claim, 1 came in and was won again |
| Cause | The new rule took the shortest start of the standing rows that came to the claim's quantity, agreed or not. The search drew amounts that never repeat |
| Fix | It takes the longest start of the agreed rows, and none if removed rows fit too |
| Test | Case `afterfix-31` |
| Cost | Exit code 3 for an item that was won, removed, and added again to the same quantity |
