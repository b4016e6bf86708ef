# Real wallets on separate machines

## The questions

One machine cannot answer these, since the load alone takes more than its 32 cores, and it has no real distances.

1. How many real wallets a second does one gateway of 8 cores serve, and how many at three and at ten times that?
2. Do four gateways serve 15,000 real wallets a second with one guardian dead and one lying? What does a guardian then spend on a request, beside 0.5?
3. How soon is the full rate back after a burst, and after a power cut?
4. Can the door's one signal replace the throttle, when it is the guardians that are full?

The smallest cluster for them has 7 guardians, 4 gateways and 10 generators, of 8 cores each.
