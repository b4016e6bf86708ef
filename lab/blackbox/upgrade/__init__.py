"""Makes the stored data of a release, and runs a mint on it. See lab/fixtures/README.md."""
