# Naming the sick seat

**Problem.** Three late voters raised the same alert on every node, and nothing said who they were.

Each node joins three sources per seat: consensus (silent, late, yielding, the last recorded vote), the network (round trip, clock,
version) and the ledger (owner, address). One function turns them into a list of problems, so the command, the metrics, the alert and
the status page cannot disagree.

| question | options | choice |
|---|---|---|
| Whose clock is the reference | the observer's; the seats' median | The median. With the observer's, one wrong clock would blame the other 44 seats |
| The age of a vote | from the finalized height; from the newest recorded vote of any seat | The latter, limited to the term and to the blocks that the process has followed. Otherwise a restart, a sync or a handoff blames healthy seats |
| Series of earlier terms | expire them; a new recorder per scrape | A new recorder. A third of the seats change at each handoff, and an expired series would alert meanwhile |
| Who alerts | each observer; their majority | The majority, so there is one alert per seat and problem, and an observer with a bad link raises none |
