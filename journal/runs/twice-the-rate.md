# Twice the rate: runs on many machines

## The questions

1. Where does a ramp on seven guardians of 8 cores stop, against `1de76c81` on the same machines, and what is full when it does?
   One machine of 32 cores cannot say, since the guardians alone need 56. The smallest set that can has 19 machines of 8 cores: 7 guardians, 5 gateways and 7 for the load.
2. With workers, what stops the mint short of 100,000 a second? The last mends for that have never met separate machines. That takes 21 to 28 workers more, and twice the gateways and load.
3. Do `far_peak.toml` and `working_day.toml` hold at 15,000 a second with packets of 1,500 bytes? That takes 7 guardians, 3 gateways and 3 machines for the load.
