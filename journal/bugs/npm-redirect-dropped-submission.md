# A redirection dropped the submissions of the npm package

**Found by.** A model that tried each bug of the Rust terminal on the connectors: [this one](redirect-dropped-submission.md).

**How it showed.** Behind a 301, proofs arrived, and the gateway got a `GET` request without the transaction.

**Cause.** `fetch` changes the method after the status codes 301 to 303.

**Fix.** A redirected submission that fails is repeated at the final URL, with credentials only for the same origin.
Following redirections by hand is not possible in a browser.

**Cost.** Two more requests per such submission.

**Test.** `verifier.test.js`: "repeats a submission that is redirected".
