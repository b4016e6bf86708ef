# Bug 330: a browser test took a piece of an invite for an amendment's id

**Found by** CI, which it failed by chance, and by one of three runs under load.

**How it showed.** In "a mint that winds down", `amend approve` refused an id of 8 characters, such as `380c0235`.

**Cause.** The test, and not the load. It took the first run of eight hexadecimal digits in what `amend propose` prints. The successor's invite comes before the id,
is new in every run, and has 14 of its 32 letters in common with hexadecimal.

**Fix.** The test reads the id from the command that is printed.

**Test.** The notice now has a date of eight digits, so the old way fails every time: `web/browser-test/requests.test.ts`.
