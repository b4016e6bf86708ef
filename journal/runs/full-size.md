# Races, a liar and a return at full size

**The question.** With 300 million spent notes and 15,000 requests a second, does the mint answer rightly and within its limits while double spends race, while a guardian lies, and while one catches up on 50 million notes?
One machine of 32 cores cannot say: seven guardians need 56 cores and 100 GB of ledgers. The smallest set-up has seven guardians, four gateways, a reserve and five generators.
