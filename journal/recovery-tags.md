# A recovery tag serves one request

**Problem.** The ledger must find a request's record by id (is this a retry?) and by recovery tag (a
wallet is being restored). The first design let several requests share a tag, since two devices may
use one seed.

**Options**, weighed on paper:

1. File each record under both. That is a second index entry and 16 more bytes for each of 60 million
   records, and a tag maps to a list. One member could file millions of records under one tag, and a
   look-up of it would have no bound.
2. File it under the tag alone, and let a tag be used once, as a note is. A retry is found by its
   tag, and recognized by the 256-bit id in the record.

**Choice.** The second. The store stays a map with one value for each key, and each request costs one
look-up more than it has inputs.

**What it costs.** There is a second kind of final refusal, `202`, which a wallet meets only when
another device has used its seed. It takes the next counter and sends the request again. No note is
lost, since a refused request changes nothing. Nobody else can use up a member's tag, because the tag
signs the request.

Output secrets still derive from the inputs as well as the counter. The refused request showed its
blinded messages to the guardians, and they should not be seen again.
