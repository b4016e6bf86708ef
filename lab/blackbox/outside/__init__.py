"""Holds a run's record against Harbormint's promises.

It is written from docs/protocol.md, docs/reserve-api.md and docs/audit.md, and must share no
code and no curve library with the mint. See lab/blackbox/README.md.
"""
