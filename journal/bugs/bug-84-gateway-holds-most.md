# Bug 84: a crowd that fills a guardian's memory throws out a gateway that brings requests

**Mended.**

## How it showed

In the simulator, 240 addresses filled a guardian's memory with questions that waited. A gateway that had brought an accepted request then sent eight large ones at once, and lost its session, though it had a kept seat.
Another guardian was down, so it had no quorum until it had dialled again. No answer was wrong.

**Who found it:** a separate review of the fixes for bugs [69](bug-69-idle-connections.md) and [77](bug-77-small-queries.md).

## The cause

Only sessions that bring a few hundred requests a second have a budget of their own. Any other gateway shares the strangers', where the source that holds most makes way.
Each of 240 addresses holds about 2 MB, and a frame of 140 KB counts as more. It is [bug 66](bug-66-largest-holder.md), which was mended only in HTTP.

## The fix

The rule of HTTP holds here too: what a session with any earnings holds among the strangers is excused, up to half of their budget. It is excused before anybody is chosen to make way, since one frame can outweigh an address of the crowd.

## The tests

cheats: `a_crowd_that_fills_the_memory_throws_out_no_gateway_that_has_brought_a_request` is the first case, and loses its session without the fix.
transport: `a_place_that_grows_excused_does_not_make_way_for_its_own_growth`.

A tester, in a separate review of this fix, ran it on real processes, with a crowd at 1,700 addresses. The gateway kept its session 10 times of 10, where it had lost it twice of twice.
But it lost it 5 times of 5 after a pause of 6 s, in which its earnings faded to nothing. So a session now remembers that it has earned, for its seat too.
cheats: `nor_when_the_guardian_has_been_paused_since_that_request` failed before.

## What it cost

Each reply reads its session's earnings once more, and a session that is not established takes the budget's lock twice for each thing that it holds. We did not measure the peak rate again.
Strangers who earn can have half of the budget excused, which leaves those without earnings half as much each.

## What is left

The limits of bug 66. A gateway whose session has brought no request holds nothing that a stranger could not. In such a crowd a new session that begins with large requests can be thrown out again and again, until a small one gets through: see [bug 78](bug-78-new-gateway.md).
Strangers who each bring one share the excused half with it.
Excuses go by source, so they do not help a gateway that has the crowd's own address.
