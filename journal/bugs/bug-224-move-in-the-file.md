# Bug 224: `setup move` did nothing for a guardian that an amendment had moved

[Bug 853](bug-853-move-that-nobody-informs.md) has since replaced this fix.

**Found by** a separate test of the operator's tools.

**How it showed.** A closed mint needed a guardian at a new address. All followed the guide, and went on dialling where the amendment said.

**The cause.** The roster always laid amendments over the file, however new the file was.

**The fix.** `setup move` asks the mint for its amendments, and notes in the file that it overrides those. A later amendment counts again, also one back to the same place.
The note is a repeated entry in `former`. A new field was plainer, but every wallet refuses a file with a field that it does not know.

**The cost.** The command uses the network, and waits up to 20 s for servers that hang. If neither a quorum nor the reserve answers, it says to run it again. Each such move takes one or two more of the 64 places in `former`.

**The tests.** federation: `a_move_in_the_file_beats_an_older_amendment`. protocol: `of_moves_by_amendment_and_in_the_file_the_latest_counts`.
