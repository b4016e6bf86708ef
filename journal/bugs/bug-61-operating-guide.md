# Bug 61: steps of the guide failed, and `setup` took addresses that cannot work

**Mended.**

## How it showed

The reserve's command lacked `--data`, and nothing said where its key comes from. Moving the data folder could rename it. A lost disk could not come back
"on any machine". Half of the alerts had no entry. `setup` accepted `a..b`, a final dot, and a reserve with no scheme, which can never be changed.

## The cause

The guide had only been followed by its authors. `setup` had a rule for addresses of its own, which was looser than the network's.

## The fix

The guide has the missing commands and alerts. `setup` checks an address with the code that dials it, and refuses a URL that a client could not call.
A separate review then followed the guide from that page alone, and found four commands that looked for the federation file in the wrong place. They name it now.

## The test

`setup_refuses_addresses_that_cannot_work`, which fails on the program from before, and `the_guide_says_what_to_do_about_each_alert`.

## What it cost

Nothing.

## What is left

The systemd unit has never been run under systemd.
