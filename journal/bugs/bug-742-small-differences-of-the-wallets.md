# Bug 742: Small differences between the two wallets

**Found by** a separate test of the wallets.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The web wallet read `2²` as 22. The command line refuses it. | NFKC turns raised and circled figures into digits. | They are error 711. | `web/test/unit.test.ts` |
| It believed a shop's refusal that came with HTTP status 202. | It took any status from 200 to 299. | From a shop it takes only 200. | `web/test/requests.test.ts` |
| Its `verifyProof` gave 111 for forged notes, and not 734. | The notes' error was passed on, and a test expected that. | Notes that do not verify are 734. | the same |
| It took a code with U+0085 inside for damaged. | JavaScript's `\s` lacks that white space. | It counts as a space. | `docs/pasted-text.json` |
| The command line called a refusal with `"signature": ""` no answer. | It parsed that field whatever the status. | It reads it only with `paid`. | `a_payer_loses_nothing_whatever_a_shop_answers` |

**Cost.** None.
