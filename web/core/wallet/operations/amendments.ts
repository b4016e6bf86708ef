// Learning the mint's amendments, from its gateways or from a payer. See `docs/amendments.md`.

import { Code, ignoreSilence, Problem } from "../../errors.ts";
import { ACCEPTED_LOSS_POSITIONS } from "../../limits.ts";
import { Gateways } from "../../net/gateways.ts";
import {
  extend,
  hasFollowed,
  idAfter,
  isAgreed,
  verifyLink,
  type Link,
} from "../../protocol/amendments.ts";
import { beginningsOf, handoverIn, signerOfLoss } from "../../protocol/eras.ts";
import type { Beginning, Eras } from "../../protocol/eras.ts";
import { Federation, type Roster } from "../../protocol/federation.ts";
import { isAttested, type Receipt } from "../../protocol/statements.ts";
import { reroute, type Context } from "../context.ts";
import { nextNumber, operationsBetween, replaceLinks } from "../store/past.ts";
import { readUpdate } from "../updates.ts";
import { dropVoidNotes } from "./void-notes.ts";

/** How far back a wallet looks for receipts of a roster that it is to drop. */
const RECENT_OPERATIONS = 16;

/** Fetches and keeps the links that are new. Gateways that give no answer hold up nothing else. */
export async function follow(context: Context, source?: Gateways): Promise<void> {
  await followBy(context, () => (source ?? context.gateways).nextLink())
    .then(() => followHandover(context, source))
    .catch(ignoreSilence);
}

/** The same of every gateway, since nobody signs that there is no further link. It throws if all are silent. */
export async function survey(context: Context): Promise<void> {
  const drops = context.gateways.urls.map((url) => dropLost(context, url).catch(ignoreSilence));
  await Promise.all([...drops, followBy(context, () => context.gateways.anyNextLink())]);
  await followHandover(context).catch(ignoreSilence);
}

/** For a link that may exist. One gateway could withhold it, so each is asked until the wallet `hasLearned`. */
export async function followAny(context: Context, hasLearned: () => boolean): Promise<void> {
  if (hasLearned()) return;
  await follow(context);
  const { connection, mint, urls } = context.gateways;
  if (hasLearned() || urls.length === 1) return;
  await Promise.all(urls.map((url) => follow(context, new Gateways(connection, mint, [url]))));
}

/** For links that guardians have shown to exist. It throws error 721 if no gateway gives them. */
export async function followUntil(context: Context, hasLearned: () => boolean): Promise<void> {
  if (hasLearned()) return;
  await follow(context);
  while (!hasLearned()) await keep(context, (await context.gateways.nextLink("exists"))!);
}

/** Follows a mint update. The links before a false one are true, and are kept with the next write. */
export async function takeUpdate(context: Context, text: string): Promise<void> {
  const { mint } = context;
  const { links, eras } = readUpdate(text);
  for (const link of links) {
    if (hasFollowed(mint, link)) continue;
    try {
      verifyLink(mint, mint.chain.length, link);
    } catch {
      const message = "That mint update is not this mint's, or a part of it is missing or false.";
      throw new Problem(Code.senselessText, message);
    }
    extend(mint, link);
  }
  takeHandover(mint, eras);
  await write(context);
}

/** Takes a gateway's chain in place of one that a signed restart has lost, on the word of t guardians. */
async function dropLost(context: Context, url: string): Promise<void> {
  const { connection, mint } = context.gateways;
  const headOf = (it: Federation) => idAfter(it, it.chain.length);
  const ours = headOf(mint);
  let answers = await new Gateways(connection, mint, [url]).rivalHeads();
  if (!answers?.reports.some(({ head }) => head !== ours)) return;
  // Their roster may be another than ours, so the reports can be checked only with their links.
  const theirs = new Federation(mint.file);
  const source = new Gateways(connection, theirs, [url]);
  const keptRoster = () =>
    mint.rosters(mint.chain.filter(({ link }) => hasFollowed(theirs, link)).length).length - 1;
  const theirEras = async () => beginningsOf(theirs, await source.eras());
  while (!isAgreed(mint, theirs, answers)) {
    const link = await source.nextLink();
    if (link) {
      extend(theirs, link);
      continue;
    }
    if (!isAgreed(theirs, theirs, answers)) return;
    // t agree, but too few of them are in our roster. Our reserve, or slower guardians, may make up for that.
    if (signerOfLoss(mint, keptRoster(), await theirEras()) === "reserve") break;
    const count: number = answers.reports.length;
    if (count >= theirs.n) return;
    answers = await source.moreHeads(answers);
    if (answers.reports.length <= count) return;
  }
  if (headOf(theirs) === ours) return;
  const kept = keptRoster();
  const losesSeating = kept < mint.rosters().length - 1;
  if (losesSeating && !(await isWrittenOff(context, theirs, kept, await theirEras()))) return;
  const links = theirs.chain.map(({ link }) => link);
  // A link that has come since the guardians were asked may be newer than their word.
  await context.store.update((purse) => {
    if (headOf(mint) !== ours) return;
    replaceLinks(purse, links);
    dropVoidNotes(theirs, purse);
  });
  reroute(context, await context.store.read());
}

/**
 * Whether a signed restart has lost our seatings after the roster `kept`, and has written off the receipts that need
 * those. Disk images of an earlier roster report their head as truly as a restarted mint does.
 */
async function isWrittenOff(
  { mint, store }: Context,
  theirs: Federation,
  kept: number,
  beginnings: Beginning[],
): Promise<boolean> {
  if (!signerOfLoss(mint, kept, beginnings)) return false;
  const losses = BigInt(beginnings.filter(({ writesOff }) => writesOff).length);
  const isBy = (some: Roster[], { fact, attestations }: Receipt) => {
    const statement = { kind: "accepted", value: fact } as const;
    return some.some((it) =>
      attestations.every((attestation) => isAttested(it, { statement, attestation })),
    );
  };
  const isLost = (it: Receipt) =>
    it.fact.position / ACCEPTED_LOSS_POSITIONS >= losses &&
    isBy(mint.rosters().slice(kept + 1), it) &&
    !isBy(theirs.rosters(), it);
  const recent = await store.look((it) =>
    operationsBetween(it, nextNumber(it) - RECENT_OPERATIONS),
  );
  return !recent.flatMap(({ receipts }) => receipts).some(isLost);
}

/** Asks for the handover of the last seating, if the wallet lacks that. It may be yet to come. */
async function followHandover(context: Context, source = context.gateways): Promise<void> {
  const { mint } = context;
  const roster = mint.rosters().length - 1;
  if ((mint.handover?.roster ?? 0) === roster) return;
  if (takeHandover(mint, await source.erasUpTo(roster))) await write(context);
}

/** Whether `eras` had a later one than the mint's. */
function takeHandover(mint: Federation, eras: Eras): boolean {
  const handover = handoverIn(mint, eras);
  if (!handover || handover.roster <= (mint.handover?.roster ?? 0)) return false;
  mint.handover = handover;
  return true;
}

async function followBy(context: Context, next: () => Promise<Link | undefined>): Promise<void> {
  // Another tab may have followed them.
  reroute(context, await context.store.read());
  for (let link; (link = await next());) await keep(context, link);
}

async function keep(context: Context, link: Link): Promise<void> {
  if (extend(context.mint, link)) await write(context);
}

/** Every write stores the links that the purse lacks. */
async function write(context: Context): Promise<void> {
  reroute(context, await context.store.update((purse) => purse));
}
