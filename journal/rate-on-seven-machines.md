# The rate on seven machines

## The question

What is the highest rate of seven guardians of 8 cores, against `977a911` on the same hosts, and what stops it?
One machine of 32 cores cannot say: the guardians alone need 56, and share it with the gateways and the load.
The smallest set that can is 16 machines of 8 cores: 7 guardians, 4 gateways, and 5 for the load.
