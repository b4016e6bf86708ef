// Learning the mint's amendments, from its gateways or from a payer. See `docs/amendments.md`.

import { Code, ignoreSilence, Problem } from "../../errors.ts";
import { Gateways } from "../../net/gateways.ts";
import {
  extend,
  hasFollowed,
  idAfter,
  isAgreed,
  verifyLink,
  type Link,
} from "../../protocol/amendments.ts";
import { Federation } from "../../protocol/federation.ts";
import { UpdateText } from "../../protocol/text.ts";
import { reroute, type Context } from "../context.ts";
import { replaceLinks } from "../store/past.ts";
import { dropVoidNotes } from "./void-notes.ts";

/** Fetches and keeps the links that are new. Gateways that give no answer hold up nothing else. */
export async function follow(context: Context, source?: Gateways): Promise<void> {
  await followBy(context, () => (source ?? context.gateways).nextLink()).catch(ignoreSilence);
}

/** The same of every gateway, since nobody signs that there is no further link. It throws if all are silent. */
export async function survey(context: Context): Promise<void> {
  const drops = context.gateways.urls.map((url) => dropLost(context, url).catch(ignoreSilence));
  await Promise.all([...drops, followBy(context, () => context.gateways.anyNextLink())]);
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
  for (const link of UpdateText.parse(text)) {
    if (hasFollowed(mint, link)) continue;
    try {
      verifyLink(mint, mint.chain.length, link);
    } catch {
      const message = "That mint update is not this mint's, or a part of it is missing or false.";
      throw new Problem(Code.senselessText, message);
    }
    extend(mint, link);
  }
  await write(context);
}

/** Takes a gateway's chain in place of one that a signed restart has lost, on the word of t guardians. */
async function dropLost(context: Context, url: string): Promise<void> {
  const { connection, mint } = context.gateways;
  const headOf = (it: Federation) => idAfter(it, it.chain.length);
  const ours = headOf(mint);
  const answers = await new Gateways(connection, mint, [url]).rivalHeads();
  if (!answers?.reports.some(({ head }) => head !== ours)) return;
  // Their roster may be another than ours, so the reports can be checked only with their links.
  const theirs = new Federation(mint.file);
  const source = new Gateways(connection, theirs, [url]);
  while (!isAgreed(mint, theirs, answers)) {
    const link = await source.nextLink();
    if (!link) return;
    extend(theirs, link);
  }
  if (headOf(theirs) === ours) return;
  const links = theirs.chain.map(({ link }) => link);
  // A link that has come since the guardians were asked may be newer than their word.
  await context.store.update((purse) => {
    if (headOf(mint) !== ours) return;
    replaceLinks(purse, links);
    dropVoidNotes(theirs, purse);
  });
  reroute(context, await context.store.read());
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
