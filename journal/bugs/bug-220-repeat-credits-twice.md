# Bug 220: the advised repeat of a credit could credit twice

**Found by** a separate test of the reserve.

**How it showed.** `reserve credit --reference 'cash $50'` timed out, and advised a repeat with `--reference "cash $50"`.
A shell reads that as another reference, so the account was credited twice.

**The cause.** The reference was quoted for Rust, and not for a shell.

**The fix.** `shlex` quotes it, behind `--reference=`, so that it may begin with a hyphen. No other command that a program prints holds a user's text. Two more ways to the same harm:

- `recover adopt` gave every operator a top-up with no reference, so a keeper who ran two of them paid in twice.
  They now all get `top-up-N`, where N counts the top-ups in that journal. A later shortfall of the same size has another.
- An empty reference, as from an unset variable, made different entries count as one. It is refused.

**The cost.** A script that passes an empty reference now fails.

**The tests.** federation: `the_advised_repeat_is_the_same_entry_when_a_shell_has_read_it` and `an_adoption_needs_the_shortfall_paid_in_`.
