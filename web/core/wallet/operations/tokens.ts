// Notes into tokens, and tokens into verified notes. Only a token of an unknown keyset needs a network.

import { inParts } from "../../crew.ts";
import { Code, Problem } from "../../errors.ts";
import { PART_NOTES_MIN, TOKEN_NOTES_MAX } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Federation } from "../../protocol/federation.ts";
import { RootText, tagSecretOf } from "../../protocol/fixed-tags.ts";
import { lock, type Payee } from "../../protocol/locks.ts";
import { keyed, shorten } from "../../protocol/notes.ts";
import { findAll, findCode } from "../../protocol/pasted.ts";
import { publicKey } from "../../protocol/signing.ts";
import { LockedTokenText, PayeeText, TokenText } from "../../protocol/text.ts";
import type { RequestTag } from "./tagged.ts";
import type { Context } from "../context.ts";
import { followAny, takeUpdate } from "./amendments.ts";
import type { Unclaimed } from "../operation.ts";
import type { Held } from "../store/purse.ts";
import type { Secrets } from "../seed.ts";

export interface Opened {
  notes: Held[];
  /** Of the address that it is locked to. */
  salt?: Hex;
  /** If it is not locked, and answers a request of these words. */
  requestTag?: RequestTag;
}

/** The state of a payment whose token holds these notes. Locked ones have a nonce as their `secret`. */
export function handOver(mint: Federation, notes: Held[], payee?: Payee): Unclaimed {
  const short = lockedNotes(notes);
  return {
    status: "unclaimed",
    token: payee
      ? LockedTokenText.format({ payee, notes: short })
      : TokenText.format({ federation: mint.id, notes: short }),
    // A payee spends locked notes all at once, and any but the largest would be told from its padding.
    serials: (payee ? notes.slice(-1) : notes).map(({ serial }) => serial),
  };
}

/** The notes as a token or a proof has them. */
export function lockedNotes(notes: Held[]): (Held & { nonce: Hex })[] {
  return notes.map((it) => ({ ...it, nonce: it.secret, signature: shorten(it.signature) }));
}

/** The payee's means to spend the outputs of a lock, whose `secret` is their nonce. */
export function spendable(secrets: Secrets, payee: Payee, notes: Omit<Held, "serial">[]): Held[] {
  const secret = secrets.payee(payee.salt);
  return notes.map(({ keyset, denomination, secret: nonce, signature }) => {
    return {
      keyset,
      denomination,
      secret,
      ...lock(payee, { keyset, denomination, nonce }),
      signature,
    };
  });
}

/**
 * The notes of a token, if the mint signed them and these secrets can spend them. A locked token
 * also gives the salt of the address that it is for. Whether a note is fresh is not decided here.
 * A mint update in the same text is followed.
 */
export async function openToken(
  context: Context,
  text: string,
  countMax?: number,
): Promise<Opened> {
  const { mint, secrets, crew } = context;
  const opened = readToken(mint, secrets, text, countMax);
  if (findAll(text, "hmupdate").length > 0) await takeUpdate(context, text);
  await followAny(context, () => opened.notes.every(({ keyset }) => mint.keysets.has(keyset)));
  const signatures = await inParts(crew, keyed(mint, opened.notes), PART_NOTES_MIN, (part) =>
    crew.run("verifyKeyed", part),
  );
  return { ...opened, notes: opened.notes.map((it, i) => ({ ...it, signature: signatures[i]! })) };
}

/** The notes' signatures are still short, and nothing has verified them. */
export function readToken(
  mint: Federation,
  secrets: Secrets,
  text: string,
  countMax = TOKEN_NOTES_MAX,
): Opened {
  const token = findCode(text, "hmtoken", "hmlocked");
  const form = LockedTokenText.matches(token) ? LockedTokenText : TokenText;
  if (form.parse(token).notes.length > countMax)
    throw new Problem(Code.senselessText, "This token has too many notes.");
  const opened = LockedTokenText.matches(token)
    ? openLocked(mint, secrets, token)
    : { ...openPlain(mint, token), requestTag: requestTagIn(secrets, text) };
  if (new Set(opened.notes.map(({ serial }) => serial)).size < opened.notes.length) {
    throw new Problem(Code.duplicateNote, "This token holds the same note twice.");
  }
  return opened;
}

export function parsePayee(mint: Federation, text: string): Payee {
  const payee = PayeeText.parse(text);
  if (payee.federation !== mint.id)
    throw new Problem(Code.otherMint, "That address is from another mint.");
  return payee;
}

function openPlain(mint: Federation, text: string) {
  const { federation, notes } = TokenText.parse(text);
  if (federation !== mint.id) throw otherMint();
  return {
    notes: notes.map((note) => ({
      ...note,
      serial: publicKey(note.secret),
    })),
  };
}

/** A payer may hand its token to somebody else, who must leave the request's tag alone. */
function requestTagIn(secrets: Secrets, text: string): RequestTag | undefined {
  if (findAll(text, "hmroot").length === 0) return undefined;
  const { salt, key, root } = RootText.parse(text);
  const [payee, secret] = [secrets.address(salt), tagSecretOf(root)];
  return payee.key === key ? { tag: publicKey(secret), secret, lock: { payee, root } } : undefined;
}

function openLocked(mint: Federation, secrets: Secrets, text: string) {
  const { payee, notes } = LockedTokenText.parse(text);
  if (payee.federation !== mint.id) throw otherMint();
  if (payee.key !== secrets.address(payee.salt).key) {
    throw new Problem(Code.lockedToOther, "This token is locked to someone else.");
  }
  const held = spendable(
    secrets,
    payee,
    notes.map((it) => ({ ...it, secret: it.nonce })),
  );
  return { notes: held, salt: payee.salt };
}

const otherMint = () => new Problem(Code.otherMint, "This token is from another mint.");
