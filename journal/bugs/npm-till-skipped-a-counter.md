# An npm till's published counters hid a copy and a backup

- **Found by:** A model tester who wrote none of the product (`npm_backup_during_publication_releases_again`). A model found the second row while it
  checked that fix against running copies.

| symptom | cause | fix | test in `till-rollback.test.js`, which failed before |
|---|---|---|---|
| Records from between the announcement of a payment and its commit released it again. | They had the latest position. | The commit raises the counter, and publishes it in the background. | "records from between the announcement ..." |
| Two running copies both released captures that were less than an audit apart. | The copy that had lost a round raised its counter without publishing it. Its next announcement was then above the other's, and replaced it unseen. | A till announces payments only once it has won its present counter. After three lost rounds, it parks them. | "two running copies release no capture twice ..." |
| Two running copies behind a load balancer both released a payment (`npm_clones_behind_load_balancer_release_twice`). | Each announcement reached another backend. | The first announcement of a till with records samples the backends, as does each once a copy is known. | "two running copies behind a load balancer ..." |

- **Wrong turn:** The first version raised the counter at every commit, also after a lost round. That skipped a counter again, in one of the four cases.
- **Cost:** One more request per gateway and page. A page that follows within a round trip waits for it. The first sale after a restart waits up to 1 s
  for 31 more requests per URL. With a known copy, each page has two such rounds. Copies often both park a payment: behind HAProxy they released 20 of 60 captures.
- **Elsewhere:** The C example publishes after each page, samples before its first, and exits when it loses a round. The relayer stores nothing.
